# An added node was ready before it had a vote

**Found by** `OperatorFaultTest`, seed 18. A cluster grew from one node to three, all were ready, and node 0 lost its disk. It was still the only voter, so the cluster could not resume.

**Cause.** The feed said that the voters were settled until the leader's next tick, although a node had just registered. A node that read it in those 15 ms stayed ready.

**Fix.** The voters count as settled only for the number of nodes that the last step saw.

**Test.** `ClusterIdentityTest.addedNodeIsReadyOnlyOnceItVotes`.

**Cost.** None.
