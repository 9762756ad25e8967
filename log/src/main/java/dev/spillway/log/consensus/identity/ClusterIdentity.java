package dev.spillway.log.consensus.identity;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * Names a cluster. Only nodes with the same {@code clusterId} exchange messages.
 *
 * @param predecessorIds the clusters that forced recoveries have replaced by this one, oldest first
 */
public record ClusterIdentity(long clusterId, List<Long> predecessorIds) {
  /** The identity of a node with an empty disk. */
  public static final ClusterIdentity NONE = forNewCluster(0);

  public static ClusterIdentity forNewCluster(long clusterId) {
    return new ClusterIdentity(clusterId, List.of());
  }

  ClusterIdentity createSuccessor(long successorId) {
    return new ClusterIdentity(
        successorId, Stream.concat(predecessorIds.stream(), Stream.of(clusterId)).toList());
  }

  public boolean isNone() {
    return clusterId == 0;
  }

  boolean isSameCluster(ClusterIdentity other) {
    return clusterId == other.clusterId;
  }

  boolean isSuccessorOf(ClusterIdentity other) {
    return predecessorIds.contains(other.clusterId);
  }

  static ClusterIdentity readFrom(WireReader reader) {
    return new ClusterIdentity(reader.readLong(), reader.readList(WireReader::readLong));
  }

  void writeTo(WireWriter writer) {
    writer.writeLong(clusterId).writeList(predecessorIds, (id, target) -> target.writeLong(id));
  }

  @Override
  public String toString() {
    return isNone() ? "no cluster" : "cluster %016x".formatted(clusterId);
  }
}
