package dev.spillway.log.state.input;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds a table's {@link Watermark} back for the Kafka Connect tasks that copy into it. A task
 * reports, for each source partition, a time at which the partition had no record that the table
 * lacks now. An idle partition therefore holds nothing back, and a stopped task does.
 *
 * <p>For example, a task that is a minute behind reports 11:59:00 at 12:00:00, and the watermark
 * follows those reports. If it stops then, the watermark stands until 12:04:00, moves five minutes
 * behind the clock, and is released at 12:05:00.
 */
final class SourceBacklog {
  /** A task that has caught up reports more often than this. */
  static final long USUAL_LAG_MILLIS = 1000;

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

  void addReport(Map<Long, Long> copiedMillisById, long nowMillis) {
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
  long update(long nowMillis, long disruptionMillis) {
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

  private Source getSlowest() {
    if (slowest == null) {
      slowest =
          sourcesById.values().stream()
              .reduce(
                  new Source(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE), Source::getMinimum);
    }
    return slowest;
  }

  void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      sourcesById.put(
          reader.readLong(),
          new Source(reader.readVarLong(), reader.readVarLong(), reader.readVarLong()));
    }
  }

  void writeTo(WireWriter writer) {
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
