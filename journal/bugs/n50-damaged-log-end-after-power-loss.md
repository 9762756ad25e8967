# N50: after a power loss, a sole node took damage for a torn write

**Found by** the author of the [B3 fix](b3-damaged-raft-log.md), as its limit. In the simulator, a one-node cluster lost power, and then the last quarter of its Raft log. It served the shorter history.

**Cause.** `synced-length` was not synced, so the power loss could undo the only evidence that the end had been synced.

**Fix.** A sole voter syncs that file before each commit. With more voters, another log has the commit.

**Test.** `DamagedRaftLogTest.onlyNodeDoesNotTakeADamagedEndForATornWriteAfterAPowerLoss`. It was not run on real processes, where a kill keeps the page cache.

**Cost.** Two syncs instead of one for each Raft commit of a one-node cluster.
