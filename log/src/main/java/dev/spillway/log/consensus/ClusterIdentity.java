package dev.spillway.log.consensus;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Address;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Names one history of one cluster. Only nodes with the same {@code branchId} exchange messages. A
 * new branch starts wherever two sets of disks could otherwise continue one log differently.
 *
 * @param clusterId chosen when the cluster is created, and reported to clients
 * @param ancestors the branches whose disks may join this one, oldest first
 */
record ClusterIdentity(long clusterId, long branchId, List<Ancestor> ancestors) {
  /** The identity of a node with an empty disk. */
  static final ClusterIdentity NONE = forNewCluster(0);

  /** A branch that was replaced at the wall time {@code endMillis}. */
  record Ancestor(long branchId, long endMillis) {}

  static ClusterIdentity forNewCluster(long clusterId) {
    return new ClusterIdentity(clusterId, clusterId, List.of());
  }

  boolean isNone() {
    return clusterId == 0;
  }

  /** Returns a branch that replaces this one at {@code nowMillis}. */
  ClusterIdentity createSuccessor(RandomGenerator random, long nowMillis) {
    return new ClusterIdentity(
        clusterId,
        random.nextLong() | 1,
        Stream.concat(ancestors.stream(), Stream.of(new Ancestor(branchId, nowMillis))).toList());
  }

  /** Returns the branch that each node of a copy computes from the copy's seeds. */
  ClusterIdentity deriveCopy(long seedsHash) {
    long copyId = computeHash(new WireWriter().writeLong(branchId).writeLong(seedsHash));
    return new ClusterIdentity(clusterId, copyId, List.of());
  }

  Optional<Ancestor> findAncestor(ClusterIdentity other) {
    return ancestors.stream().filter(ancestor -> ancestor.branchId == other.branchId).findFirst();
  }

  static long hashSeeds(Map<Integer, Address> seeds) {
    WireWriter writer = new WireWriter();
    seeds.values().stream().map(Address::toString).sorted().forEach(writer::writeString);
    return computeHash(writer);
  }

  private static long computeHash(WireWriter content) {
    UUID hash = UUID.nameUUIDFromBytes(content.toArray());
    return (hash.getMostSignificantBits() ^ hash.getLeastSignificantBits()) | 1;
  }

  static ClusterIdentity readFrom(WireReader reader) {
    return new ClusterIdentity(
        reader.readLong(),
        reader.readLong(),
        reader.readList(source -> new Ancestor(source.readLong(), source.readLong())));
  }

  void writeTo(WireWriter writer) {
    writer.writeLong(clusterId).writeLong(branchId);
    writer.writeList(
        ancestors,
        (ancestor, target) -> target.writeLong(ancestor.branchId).writeLong(ancestor.endMillis));
  }

  @Override
  public String toString() {
    return "cluster %016x".formatted(clusterId)
        + (branchId == clusterId ? "" : " (branch %016x)".formatted(branchId));
  }
}
