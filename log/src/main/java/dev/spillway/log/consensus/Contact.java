package dev.spillway.log.consensus;

import dev.spillway.transport.Address;

/**
 * The latest {@link Announcement} from one address.
 *
 * @param isSeed whether the sender is one of this node's seeds
 * @param receivedMillis on the clock of {@link ClusterDiscovery#getListeningMillis}
 */
record Contact(
    int nodeId, Address address, Announcement announcement, boolean isSeed, long receivedMillis) {
  ClusterIdentity getIdentity() {
    return announcement.identity();
  }

  boolean hasLeaderIn(ClusterIdentity cluster) {
    return announcement.hasLeader() && getIdentity().equals(cluster);
  }
}
