package dev.spillway.log.state.input;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds a table's {@link Watermark} back for the Kafka Connect tasks that copy into it. A task
 * reports, for each source partition, a time at which the partition had no record that the table
 * lacks now. An idle partition therefore holds nothing back, and a stopped task does.
 *
 * <p>For example, a task that is a minute behind reports 11:59:00 at 12:00:00, and the watermark
 * follows those reports. If it stops then, the watermark stands until 12:04:00, moves five minutes
 * behind the clock, and is released at 12:05:00. Outages and refusals postpone both times by their
 * duration.
 */
final class SourceBacklog {
  /** A task that has caught up reports more often than this. */
  static final long USUAL_LAG_MILLIS = 1000;

  private static final long MAX_WAIT_MILLIS = Duration.ofMinutes(5).toMillis();
  private static final int MAX_SOURCE_COUNT = 100_000;

  private final ServiceClock clock;
  private final Map<Long, Source> sourcesById = new TreeMap<>();
  private final CatchUpFloor floor = new CatchUpFloor();

  /** The source with the least copied time, or null after a change. */
  private Map.@Nullable Entry<Long, Source> slowest;

  /** The first service time at which a source can time out or end its first copy. */
  private long nextTimeoutMillis;

  /**
   * @param copiedMillis 0 during its first copy, until it has caught up once
   * @param startMillis the arrival time of its first report
   */
  private record Source(
      long copiedMillis, long startMillis, long startServiceMillis, long reportServiceMillis) {
    long getTimeoutMillis() {
      return (copiedMillis == 0 ? startServiceMillis : reportServiceMillis) + MAX_WAIT_MILLIS;
    }
  }

  SourceBacklog(ServiceClock clock) {
    this.clock = clock;
  }

  void addReport(Map<Long, Long> copiedMillisById, long nowMillis) {
    long serviceMillis = clock.getMillis();
    copiedMillisById.forEach(
        (id, reportedMillis) -> {
          Source known = sourcesById.getOrDefault(id, new Source(0, nowMillis, serviceMillis, 0));
          long copiedMillis = Math.clamp(reportedMillis, known.copiedMillis, nowMillis);
          if (sourcesById.size() < MAX_SOURCE_COUNT || sourcesById.containsKey(id)) {
            sourcesById.put(
                id,
                new Source(
                    copiedMillis, known.startMillis, known.startServiceMillis, serviceMillis));
          }
        });
    slowest = null;
  }

  /** Forgets the sources of stopped tasks, and ends the first copies that have timed out. */
  void update(long nowMillis) {
    floor.advance(clock);
    floor.lowerTo(nowMillis - MAX_WAIT_MILLIS);
    if (clock.getMillis() < nextTimeoutMillis) {
      return;
    }
    sourcesById
        .values()
        .removeIf(source -> source.reportServiceMillis + MAX_WAIT_MILLIS <= clock.getMillis());
    // Any time after the epoch is subject to the floor.
    sourcesById.replaceAll(
        (_, source) ->
            source.getTimeoutMillis() > clock.getMillis()
                ? source
                : new Source(
                    1, source.startMillis, source.startServiceMillis, source.reportServiceMillis));
    nextTimeoutMillis =
        sourcesById.values().stream().mapToLong(Source::getTimeoutMillis).min().orElse(0);
    slowest = null;
  }

  private Optional<Map.Entry<Long, Source>> findSlowest() {
    if (slowest == null) {
      slowest =
          sourcesById.entrySet().stream()
              .min(Comparator.comparingLong(entry -> entry.getValue().copiedMillis))
              .map(Map.Entry::copyOf)
              .orElse(null);
    }
    return Optional.ofNullable(slowest);
  }

  /** Returns the time up to which all sources are copied, or the highest long. */
  long getLimitMillis() {
    return findSlowest()
        .map(entry -> entry.getValue().copiedMillis)
        .map(copiedMillis -> copiedMillis == 0 ? 0 : Math.max(copiedMillis, floor.getMillis()))
        .orElse(Long.MAX_VALUE);
  }

  /** Returns what decides {@link #getLimitMillis}. */
  Optional<Watermark.Wait> findWait() {
    return findSlowest()
        .map(
            entry ->
                new Watermark.Wait(
                    "a Kafka Connect task has stopped or lags",
                    Optional.of("source partition " + Long.toHexString(entry.getKey())),
                    Math.max(entry.getValue().startMillis, getLimitMillis())));
  }

  void restore(WireReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      sourcesById.put(
          reader.readLong(),
          new Source(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong()));
    }
    floor.restore(reader);
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(sourcesById.size());
    sourcesById.forEach(
        (id, source) -> {
          writer.writeLong(id).writeVarLong(source.copiedMillis).writeVarLong(source.startMillis);
          writer.writeVarLong(source.startServiceMillis).writeVarLong(source.reportServiceMillis);
        });
    floor.writeTo(writer);
  }
}
