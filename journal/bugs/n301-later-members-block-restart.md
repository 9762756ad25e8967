# N301: a later node's list of members blocks a restored copy of two nodes

**Superseded** by [explicit cluster ids](../explicit-cluster-ids.md), which removed the rules and tests that this entry names.

**Found by** an independent review of the fix for N205. A node without a vote, added after the copy, first started during a restart of the copy, which then waited 16 to 91 s. Nothing was lost.

**Cause.** Fewer than three voters may be two old disks, so they wait for every node in the newest list of members. The later node's list has the higher epoch, and names an absent node.

**Not fixed.** Ignoring that list would let two old disks of five drop acknowledged events. Telling the cases apart needs a time in the list, and so new formats for the cluster file and the consensus messages.
That risk seemed higher than a wait after a skipped step of the restore. `/readyz` and the log now name the node to stop.

**Tests.** In `RestoreTest`, `restoredNodesNameTheLaterNodeThatBlocksTheirRestart`, and `laterNodeWithoutAVoteDoesNotBlockARestartOfTwoRestoredNodes`, which is expected to fail.
