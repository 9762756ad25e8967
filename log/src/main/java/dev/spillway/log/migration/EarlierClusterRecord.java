package dev.spillway.log.migration;

import dev.spillway.codec.WireReader;
import dev.spillway.transport.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The fields that follow the removed generation in versions 1 to 3 of the cluster file.
 *
 * <p>Versions 2 and 3 identify a cluster by a branch. A new branch started when a cluster grew from
 * one node, when a recovery was forced, and when a copy started on new addresses. Only the last two
 * separate clusters now, so each run of branches that are linked by growth becomes one id: that of
 * its first branch.
 *
 * @param predecessorIds the clusters that forced recoveries have replaced, oldest first
 * @param seeds absent before version 3
 */
public record EarlierClusterRecord(
    long sequence,
    long clusterId,
    List<Long> predecessorIds,
    boolean isRecoveryOptionUsed,
    Optional<List<Address>> seeds) {

  /**
   * Version 1 has none of these fields, and no number. Its record's key is the cluster id. It does
   * not say whether {@code --force-recovery} is left over from an earlier start, so the option
   * counts as used until the node has started without it.
   */
  public static EarlierClusterRecord forVersion1(long recordKey) {
    return new EarlierClusterRecord(
        0, recordKey, List.of(), /* isRecoveryOptionUsed= */ true, Optional.empty());
  }

  /** Reads the fields after the number of {@code version} 2 or 3. */
  public static EarlierClusterRecord readFrom(WireReader reader, int version) {
    long sequence = reader.readVarLong();
    reader.readLong(); // The id that clients see, which the sequencer's state also holds.
    long branchId = reader.readLong();
    reader.readLong(); // The branch of which this one is a copy.
    List<Long> ids = new ArrayList<>();
    boolean startsCluster = true;
    for (int count = reader.readCount(); count > 0; count--) {
      long ancestorId = reader.readLong();
      if (startsCluster) {
        ids.add(ancestorId);
      }
      reader.readLong(); // The time at which the branch was replaced.
      startsCluster = reader.readBoolean();
    }
    long clusterId = startsCluster ? branchId : ids.removeLast();
    if (reader.readBoolean()) {
      Address.readFrom(reader); // The node's address.
      reader.readLong(); // A hash of its seeds.
    }
    return new EarlierClusterRecord(
        sequence,
        clusterId,
        List.copyOf(ids),
        reader.readBoolean(),
        version < 3 ? Optional.empty() : Optional.of(reader.readList(Address::readFrom)));
  }
}
