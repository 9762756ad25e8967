package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.memory.MemoryUsage;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.ResultSpace;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Pauses the results of an input table before they fill the disks, as {@link ResultSpace} defines.
 *
 * <p>The nodes report their free space with a delay. So in each interval this node writes at most
 * its share of what was free at the start. A table is paused when that is used up, and it has also
 * written its guaranteed size since the disks last had space for that. What its outputs have
 * deleted since then is subtracted, so a table with a steady size continues. Main loop only.
 */
final class ResultQuota {
  /** It exceeds the delay of the reports. */
  private static final long INTERVAL_MILLIS = 2000;

  /** Smaller chunks are those of ordinary views, which never pause. */
  private static final int MIN_COUNTED_CHUNK_BYTES = 64 << 10;

  private final Supplier<ResultSpace> spaceSupplier;
  private final ToLongFunction<OutputId> storedBytes;
  private final Map<Integer, Map<Output, Long>> bytesByTableId = new HashMap<>();

  /** The least stored size of each output with counted writes, before those. */
  private final Map<Output, Long> baseBytesByOutput = new HashMap<>();

  private long intervalEndMillis = Long.MIN_VALUE;
  private long remainingBytes;
  private long guaranteedBytes;

  private record Output(OutputId id, String name) {}

  /** {@code storedBytes} returns the size of all chunks of an output. */
  ResultQuota(Supplier<ResultSpace> spaceSupplier, ToLongFunction<OutputId> storedBytes) {
    this.storedBytes = storedBytes;
    this.spaceSupplier = spaceSupplier;
  }

  /** Starts the next interval if that is due. The writes of a dropped output no longer count. */
  void update(long nowMillis, Predicate<OutputId> isDropped) {
    if (nowMillis < intervalEndMillis) {
      return;
    }
    ResultSpace space = spaceSupplier.get();
    intervalEndMillis = nowMillis + INTERVAL_MILLIS;
    remainingBytes = space.getUnreservedBytes();
    guaranteedBytes = space.getGuaranteedBytes();
    if (remainingBytes >= guaranteedBytes) {
      bytesByTableId.clear();
      baseBytesByOutput.clear();
    }
    for (Map<Output, Long> bytesByOutput : bytesByTableId.values()) {
      bytesByOutput.keySet().removeIf(output -> isDropped.test(output.id));
      bytesByOutput.replaceAll(this::limitToGrowth);
    }
    baseBytesByOutput.keySet().removeIf(output -> isDropped.test(output.id));
  }

  private long limitToGrowth(Output output, long writtenBytes) {
    long byteCount = storedBytes.applyAsLong(output.id);
    long baseBytes =
        Math.min(byteCount, baseBytesByOutput.getOrDefault(output, byteCount - writtenBytes));
    baseBytesByOutput.put(output, baseBytes);
    return Math.min(writtenBytes, byteCount - baseBytes);
  }

  void recordChunk(int tableId, OutputId outputId, String outputName, int byteCount) {
    if (byteCount >= MIN_COUNTED_CHUNK_BYTES) {
      remainingBytes -= byteCount;
      bytesByTableId
          .computeIfAbsent(tableId, _ -> new LinkedHashMap<>())
          .merge(new Output(outputId, outputName), (long) byteCount, Long::sum);
    }
  }

  boolean isPaused(int tableId) {
    return remainingBytes <= 0
        && bytesByTableId.getOrDefault(tableId, Map.of()).values().stream().reduce(0L, Long::sum)
            > guaranteedBytes;
  }

  /** Adds each paused table to {@code usage}, with the output that has written the most. */
  void addUsage(MemoryUsage usage) {
    bytesByTableId.forEach(
        (tableId, bytesByOutput) -> {
          if (isPaused(tableId)) {
            var largest = Collections.max(bytesByOutput.entrySet(), Map.Entry.comparingByValue());
            usage.addPausedOutput(tableId, largest.getKey().name);
          }
        });
  }
}
