package dev.spillway.server.kafka.group;

import dev.spillway.log.state.Membership;
import dev.spillway.server.kafka.metadata.ClusterMetadata;
import java.util.ArrayDeque;

/**
 * Remembers when this node lost groups. The network can deliver a request long after its client has
 * given up the connection and continued with another coordinator, so a connection that is older
 * than such a loss must not change the group.
 */
final class CoordinatorHistory {
  private static final int MAX_PERIOD_COUNT = 256;

  private record Period(long startNanos, boolean isServing, Membership membership) {}

  private final int nodeId;
  private final ArrayDeque<Period> periods = new ArrayDeque<>();

  CoordinatorHistory(ClusterMetadata metadata) {
    nodeId = metadata.view().nodeId();
    recordView(metadata, System.nanoTime());
  }

  void recordView(ClusterMetadata metadata, long nowNanos) {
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
