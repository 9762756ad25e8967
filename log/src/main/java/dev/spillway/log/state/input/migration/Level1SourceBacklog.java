package dev.spillway.log.state.input.migration;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rule of feature level 1 that holds a table's watermark back for Kafka Connect tasks. Each
 * disruption restarts its wait of five minutes.
 */
public final class Level1SourceBacklog {
  private static final long MAX_WAIT_MILLIS = Duration.ofMinutes(5).toMillis();
  private static final int MAX_SOURCE_COUNT = 100_000;

  private final Map<Long, Source> sourcesById = new TreeMap<>();

  /** Their least times, or null after a change. */
  private @Nullable Source slowest;

  /**
   * @param copiedMillis 0 until the task has caught up once
   * @param waitStartMillis the later of that and its first report
   */
  private record Source(long copiedMillis, long waitStartMillis, long reportMillis) {
    Source getMinimum(Source other) {
      return new Source(
          Math.min(copiedMillis, other.copiedMillis),
          Math.min(waitStartMillis, other.waitStartMillis),
          Math.min(reportMillis, other.reportMillis));
    }
  }

  public void addReport(Map<Long, Long> copiedMillisById, long nowMillis) {
    copiedMillisById.forEach(
        (id, reportedMillis) -> {
          Source known = sourcesById.getOrDefault(id, new Source(0, nowMillis, nowMillis));
          long copiedMillis = Math.clamp(reportedMillis, known.copiedMillis, nowMillis);
          if (sourcesById.size() < MAX_SOURCE_COUNT || sourcesById.containsKey(id)) {
            sourcesById.put(
                id,
                new Source(copiedMillis, Math.max(known.waitStartMillis, copiedMillis), nowMillis));
          }
        });
    slowest = null;
  }

  /**
   * Forgets the sources of stopped tasks, and returns the time up to which all others are copied,
   * or the highest long. No wait counts from before {@code disruptionMillis}.
   */
  public long update(long nowMillis, long disruptionMillis) {
    long expiredMillis = nowMillis - MAX_WAIT_MILLIS;
    if (Math.max(getSlowest().reportMillis, disruptionMillis) <= expiredMillis) {
      sourcesById.values().removeIf(source -> source.reportMillis <= expiredMillis);
      slowest = null;
    }
    Source least = getSlowest();
    return Math.max(least.waitStartMillis, disruptionMillis) <= expiredMillis
        ? expiredMillis
        : least.copiedMillis;
  }

  public Map<Long, Long> getCopiedMillisById() {
    Map<Long, Long> copiedMillisById = new TreeMap<>();
    sourcesById.forEach((id, source) -> copiedMillisById.put(id, source.copiedMillis));
    return copiedMillisById;
  }

  private Source getSlowest() {
    if (slowest == null) {
      slowest =
          sourcesById.values().stream()
              .reduce(
                  new Source(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE), Source::getMinimum);
    }
    return slowest;
  }

  public void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      sourcesById.put(
          reader.readLong(),
          new Source(reader.readVarLong(), reader.readVarLong(), reader.readVarLong()));
    }
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(sourcesById.size());
    sourcesById.forEach(
        (id, source) ->
            writer
                .writeLong(id)
                .writeVarLong(source.copiedMillis)
                .writeVarLong(source.waitStartMillis)
                .writeVarLong(source.reportMillis));
  }
}
