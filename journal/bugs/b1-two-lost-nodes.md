# B1: two lost nodes of five lost acknowledged events

**Found by** the independent storage tester, who killed two of five nodes just after one had acknowledged requests above 64 KiB.
6 of 127 requests were never published, and the view stopped, although five nodes are documented to survive two failures.

**Cause.** A commit needed two synced copies at every cluster size. The third copy of a large chunk was delayed to save traffic.
Raft survived two failures, but the data that its entries describe did not.

**Fix.** With five or more members that are not draining, `ChunkReplicator` waits for three syncs. Input, results, panes, archives and jars all pass through it.

Three earlier changes had adapted tests and documents to the missing copy. The exemption for input in `KeptProgress` and the weaker promise on partitions are undone.
`ForcedRecoveryIT` loses two of three nodes, which is beyond the promise, so it still needs the third copy. It now waits for `replicated_until` in the survivor's status instead of for 5 s.

**Tests.** The six cases of `SimultaneousLossTest` with 5, 6 and 8 nodes fail without the fix. `DurableAcknowledgement` now requires three copies in every simulated run of that size.

**Cost.** With five nodes or more, large chunks take twice the replication traffic and 1.5 times the disk writes. A commit waits for the slowest of three
nodes, where a small chunk used to wait for the faster two. Input is refused once fewer than three live nodes have disk space.
