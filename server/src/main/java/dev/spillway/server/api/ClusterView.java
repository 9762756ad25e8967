package dev.spillway.server.api;

import dev.spillway.engine.plan.Catalog;
import dev.spillway.log.Leadership;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.membership.KeyGroupOwners;
import dev.spillway.log.state.membership.Membership;
import java.util.Map;

/**
 * An immutable view of the cluster from one node.
 *
 * @param isServing whether this node is registered and in contact with the sequencer. When false,
 *     the other members may be stale, or empty before the first contact
 * @param partitionCounts the partition count of each view, by id
 * @param definitionStarts by id, the start of the first window that has a view's definition in
 *     {@code catalog}
 */
public record ClusterView(
    int nodeId,
    long clusterId,
    boolean isServing,
    Leadership leadership,
    ClusterSettings settings,
    Membership membership,
    KeyGroupOwners keyGroupOwners,
    Catalog catalog,
    Map<Integer, Integer> partitionCounts,
    Map<Integer, Long> definitionStarts) {
  /** Returns the cluster id as Kafka clients see it. */
  public String formatClusterId() {
    return "spillway-" + Long.toHexString(clusterId);
  }
}
