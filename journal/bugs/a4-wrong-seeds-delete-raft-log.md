# A4: wrong seeds deleted Raft logs

**Found by** the independent tester of leads. One start with another cluster's seeds deleted Raft logs, and could stop the other cluster too.

**Cause.** The other leader dismissed the unknown voter ids, and the nodes obeyed. Their connections also replaced those of the other cluster's nodes with the same ids, and moved their addresses.

**Fix.** Messages and connections of another cluster change nothing. A disk's stored members take precedence over the seeds, so the cluster runs and logs the conflict.
An empty node with the id of a running one is refused too.

**Tests.** `seedsOfAnotherClusterDisturbNeither` and `emptyNodeDoesNotTakeTheIdOfARunningOne` in `ClusterIdentityTest`, and `NettyTransportTest.secondNodeWithTheSameIdNeitherMovesNorDisconnectsAPeer`.

**Cost.** See [cluster identity](../cluster-identity.md).
