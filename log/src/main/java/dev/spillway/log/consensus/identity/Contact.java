package dev.spillway.log.consensus.identity;

import dev.spillway.transport.Address;

/**
 * The latest {@link Announcement} from one address.
 *
 * @param memberEpoch see {@link ClusterNetwork#setMembers}
 * @param isSeed whether the sender is one of this node's seeds
 * @param receivedMillis on the clock of {@link ClusterDiscovery#getListeningMillis}
 */
record Contact(
    int nodeId,
    Address address,
    int memberEpoch,
    Announcement announcement,
    boolean isSeed,
    long receivedMillis) {
  ClusterIdentity getIdentity() {
    return announcement.identity();
  }

  boolean belongsTo(ClusterIdentity cluster) {
    return getIdentity().isSameCluster(cluster);
  }

  boolean hasLeader() {
    return announcement.hasLeader();
  }

  /** Returns whether the seeds of this node, or those of the sender, put both in one cluster. */
  boolean isConfiguredPeer() {
    return isSeed
        || (announcement.isReceiverSeed() && (announcement.isReceiverMember() || hasLeader()));
  }

  @Override
  public String toString() {
    return "node " + nodeId + " at " + address;
  }
}
