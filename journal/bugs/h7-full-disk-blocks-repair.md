# H7: a full disk blocked repair, and stayed full

**Found by** the independent storage tester. With one of five disks full, the drain of a lost node never ended. On a full one-node cluster, input was still refused
after a lowered retention had deleted all results.

**Causes.** The node that takes over a replica was chosen by the chunk's id among all active nodes, full ones included. Up to 24 empty result segments were kept for reuse and
counted as used space. Empty input segments had the opposite fault: they counted as free, although results and Raft cannot use them.

**Fix.** Full nodes are no candidates. Once the free space is below the reserve, all empty segments are deleted.

**Tests.** `ChunkRepairTest.replicasOfALostNodeAvoidAFullDisk` and `ResultSegmentTest.expiredResultsFreeAFullDisk`.

**Cost.** Syncs on a nearly full disk allocate blocks, which is slower.
