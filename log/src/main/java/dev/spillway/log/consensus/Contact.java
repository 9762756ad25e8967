package dev.spillway.log.consensus;

import dev.spillway.transport.Address;

/**
 * The latest {@link Announcement} from one address.
 *
 * @param isSeed whether the sender is one of this node's seeds
 * @param clockLagMillis by how much the sender's wall clock is behind this node's, or 0
 * @param receivedMillis on the clock of {@link ClusterDiscovery#getListeningMillis}
 */
record Contact(
    int nodeId,
    Address address,
    Announcement announcement,
    boolean isSeed,
    long clockLagMillis,
    long receivedMillis) {
  ClusterIdentity getIdentity() {
    return announcement.identity();
  }

  boolean hasLeaderIn(ClusterIdentity cluster) {
    return announcement.hasLeader() && getIdentity().equals(cluster);
  }
}
