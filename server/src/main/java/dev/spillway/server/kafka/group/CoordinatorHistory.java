package dev.spillway.server.kafka.group;

import dev.spillway.log.state.membership.Membership;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Remembers when this node lost groups. The network can deliver a request long after its client has
 * given up the connection and continued with another coordinator, so a connection that is older
 * than such a loss must not change the group.
 */
final class CoordinatorHistory {
  private static final int MAX_PERIOD_COUNT = 256;

  /** Owners repeat after the square of the node count. */
  private static final int SAMPLED_OWNER_COUNT = 4096;

  private record Period(long startNanos, boolean isServing, Membership membership) {}

  private final int nodeId;
  private final ArrayDeque<Period> periods = new ArrayDeque<>();
  private OptionalLong latestLossNanos = OptionalLong.empty();

  CoordinatorHistory(ClusterMetadata metadata) {
    nodeId = metadata.view().nodeId();
    recordView(metadata, System.nanoTime());
  }

  /**
   * If groups may have returned with this view, returns the time before which a connection was
   * opened that cannot change them.
   */
  OptionalLong recordView(ClusterMetadata metadata, long nowNanos) {
    Membership membership = metadata.view().membership();
    Period last = periods.peekLast();
    if (last == null
        || last.isServing() != metadata.isServing()
        || last.membership().getEpoch() != membership.getEpoch()) {
      periods.add(new Period(nowNanos, metadata.isServing(), membership));
    }
    if (periods.size() > MAX_PERIOD_COUNT) {
      periods.removeFirst();
    }
    Period current = periods.getLast();
    if (last == null || current.equals(last) || !current.isServing()) {
      return OptionalLong.empty();
    }
    if (!last.isServing()) {
      return OptionalLong.of(nowNanos);
    }
    if (hasMoreGroups(last, current)) {
      latestLossNanos = OptionalLong.of(nowNanos);
    }
    return hasMoreGroups(current, last) ? latestLossNanos : OptionalLong.empty();
  }

  /** Returns whether this node has a group in {@code period} that it lacks in {@code other}. */
  private boolean hasMoreGroups(Period period, Period other) {
    return IntStream.range(0, SAMPLED_OWNER_COUNT)
        .anyMatch(
            index ->
                period.membership().getOwner(index).nodeId() == nodeId
                    && other.membership().getOwner(index).nodeId() != nodeId);
  }

  /** Returns whether this node may have lost the group since {@code sinceNanos}. */
  boolean mayHaveLostGroup(String groupId, long sinceNanos) {
    boolean wasRemoteLater = false;
    for (Period period : periods.reversed()) {
      if (!period.isServing()) {
        return true;
      }
      boolean isLocal =
          ClusterMetadata.getCoordinator(period.membership(), groupId).nodeId() == nodeId;
      if (isLocal && wasRemoteLater) {
        return true;
      }
      if (period.startNanos() - sinceNanos <= 0) {
        return false;
      }
      wasRemoteLater |= !isLocal;
    }
    return true;
  }
}
