package dev.spillway.testkit.generator;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The outcome of sending, for one shard or for all.
 *
 * @param failures why events have no acknowledgement; the oracle cannot account for those
 * @param maxLagMicros the longest time by which the generator itself fell behind the schedule
 * @param windows the acknowledgements by window start
 */
public record SendSummary(
    long retryCount,
    List<String> failures,
    long maxLagMicros,
    List<UnsentRange> unsentRanges,
    SortedMap<Long, WindowAcks> windows) {

  /**
   * The acknowledgements of one window. Since send &lt;= arrival &lt;= ack for each event, they
   * bound how far the server's clock is ahead of the run's clock.
   */
  public record WindowAcks(long eventCount, long minOffsetMicros, long maxOffsetMicros) {
    WindowAcks merge(WindowAcks other) {
      return new WindowAcks(
          eventCount + other.eventCount,
          Math.max(minOffsetMicros, other.minOffsetMicros),
          Math.min(maxOffsetMicros, other.maxOffsetMicros));
    }
  }

  public SendSummary merge(SendSummary other) {
    List<String> allFailures = new ArrayList<>(failures);
    allFailures.addAll(other.failures);
    SortedMap<Long, WindowAcks> allWindows = new TreeMap<>(windows);
    other.windows.forEach((start, acks) -> allWindows.merge(start, acks, WindowAcks::merge));
    return new SendSummary(
        retryCount + other.retryCount,
        allFailures,
        Math.max(maxLagMicros, other.maxLagMicros),
        Stream.concat(unsentRanges.stream(), other.unsentRanges.stream()).toList(),
        allWindows);
  }
}
