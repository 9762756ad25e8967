package dev.spillway.log.consensus;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Names one history of one cluster. Only nodes with the same {@code branchId} exchange messages. A
 * new branch starts wherever two sets of disks could otherwise continue one log differently.
 *
 * @param clusterId chosen when the cluster is created, and reported to clients
 * @param originalBranchId the branch of which this one is a copy, or 0
 * @param ancestors the branches whose disks may join this one, oldest first
 */
record ClusterIdentity(
    long clusterId, long branchId, long originalBranchId, List<Ancestor> ancestors) {
  /** The identity of a node with an empty disk. */
  static final ClusterIdentity NONE = forNewCluster(0);

  /** A branch that was replaced at the wall time {@code endMillis}, by growth or by a recovery. */
  record Ancestor(long branchId, long endMillis, boolean isRolledBack) {}

  static ClusterIdentity forNewCluster(long clusterId) {
    return new ClusterIdentity(clusterId, clusterId, 0, List.of());
  }

  boolean isNone() {
    return clusterId == 0;
  }

  /** Returns a branch that replaces this one at {@code nowMillis}. */
  ClusterIdentity createSuccessor(RandomGenerator random, long nowMillis, boolean isRecovery) {
    List<Ancestor> replaced = new ArrayList<>(ancestors);
    if (isRecovery) {
      // A repeated recovery admits the survivors that the previous one refused.
      replaced.replaceAll(
          old ->
              old.isRolledBack
                  ? new Ancestor(old.branchId, Math.max(old.endMillis, nowMillis), true)
                  : old);
    }
    replaced.add(new Ancestor(branchId, nowMillis, isRecovery));
    return new ClusterIdentity(clusterId, random.nextLong() | 1, 0, List.copyOf(replaced));
  }

  /** Returns whether this branch follows {@code other} without a recovery in between. */
  boolean hasGrownFrom(ClusterIdentity other) {
    return ancestors.reversed().stream()
        .takeWhile(ancestor -> !ancestor.isRolledBack)
        .anyMatch(ancestor -> ancestor.branchId == other.branchId);
  }

  /** Returns the branch that each node of a copy computes from the copy's seeds. */
  ClusterIdentity deriveCopy(long seedsHash) {
    long copyId = computeHash(new WireWriter().writeLong(branchId).writeLong(seedsHash));
    return new ClusterIdentity(clusterId, copyId, branchId, List.of());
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
        reader.readLong(),
        reader.readList(
            source -> new Ancestor(source.readLong(), source.readLong(), source.readBoolean())));
  }

  void writeTo(WireWriter writer) {
    writer.writeLong(clusterId).writeLong(branchId).writeLong(originalBranchId);
    writer.writeList(
        ancestors,
        (ancestor, target) ->
            target
                .writeLong(ancestor.branchId)
                .writeLong(ancestor.endMillis)
                .writeBoolean(ancestor.isRolledBack));
  }

  @Override
  public String toString() {
    return "cluster %016x".formatted(clusterId)
        + (branchId == clusterId ? "" : " (branch %016x)".formatted(branchId));
  }
}
