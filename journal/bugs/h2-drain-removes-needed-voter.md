# H2: a drain beside a dead node stops the cluster

**Found by** the independent storage tester. With two of five nodes down, the drain of a third ended all service.

**Cause.** The drain lowered the target number of voters, and the leader removed the draining voter before the dead ones.

**Fix.** Every removal of a voter must leave a running majority, and enough answering voters to resume after a restart (`VoterManager.isRemovalSafe`).
Failed voters leave first. A draining voter stays until a running node can replace it, and `spillway drain` says which nodes it waits for.

**Test.** `VoterChangeTest.servesWhileALiveNodeDrainsBesideDeadOnes` failed in 4 of its 7 cases. The script passes with three and with five nodes.

**Cost.** Such a drain waits until the dead nodes return or are drained too.
