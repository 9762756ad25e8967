# N204: a node that joined during a drain split the cluster

**Found by** the simulator, in seed 620000116. A cluster grew from one node to two, the first was drained, and a third joined at once. No node served again.

**Cause.** The second node was the only permanent one, so it started a new branch for the third. But the draining node still led, and admitted the third on the old branch.
With two other members, it then refused to follow the new branch, and it had the only Raft log.

**Fix.** Only a sole voter starts a branch for a second node, because only its disk can resume alone. A draining node follows the branch of any member.

**Test.** `ClusterIdentityTest.nodeThatJoinsWhileTheDrainingSeedLeadsDoesNotSplitTheCluster`. On real processes, four rounds of a drain with a simultaneous join gave exact results under load. Release 0.4.0 passed them too, so they missed the race, and only the simulator shows the bug.

**Cost.** None.
