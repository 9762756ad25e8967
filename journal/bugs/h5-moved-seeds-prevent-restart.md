# H5: moved and drained seeds prevented restarts and joins

**Found by** the independent operator tester. After two seeds had moved, the cluster could not restart. After all seeds were drained, no node could join.

**Cause.** At each start the configured seeds overrode the addresses on the disk. A seed's index was also taken as its node id, so the addresses of other nodes were refused as seeds.

**Fix.** Seeds are only addresses at which a node asks for its cluster. A node's address comes from the disk, its own messages, the membership, or a peer that is hearing it.

**Tests.** `restartsAfterTwoSeedsHaveMoved` and `nodeJoinsThroughAnyLiveAddress` in `ClusterIdentityTest`.

**Cost.** None known. An empty node still needs one live address in its seeds.
