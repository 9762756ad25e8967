package dev.spillway.testkit.generator;

import java.util.List;
import java.util.Set;

/**
 * The time that some events of one window spent before their acknowledgement, summed over them.
 *
 * @param nodeId the node to which the events were first sent
 * @param isLate whether their delay reached {@link Query#lateMicros}
 * @param lagMicros from the scheduled send until the producer had the event
 * @param ackMicros from there until the acknowledgement, or the window's end if that is earlier
 */
public record IngestTotals(
    long windowStart, int nodeId, boolean isLate, long eventCount, long lagMicros, long ackMicros) {

  /** Selects the events of {@code windows} that were scheduled in one of {@code seconds}. */
  public record Query(List<WindowTiming> windows, Set<Integer> seconds, long lateMicros) {}
}
