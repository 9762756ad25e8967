# D7: the results of accepted input filled a disk and stopped Raft

**Found by** a burst of input on four nearly full disks, followed by the failure of one node. Disks with a reserve of 20 MiB were left with 0, 4 and 14 MiB.

**Cause.** Since [memory is measured](../measured-memory.md), no space is reserved for predicted results. `ResultQuota` follows the free space of a majority, learns it late and ignores small chunks.
`ChunkStore` wrote every chunk that it was sent, so nothing protected the fullest disk.

**Fix.** `ChunkStore.write` treats a chunk as a failed write if less than a quarter of `log.reserved-disk-bytes` would stay free. The sender tries other nodes and repeats its request.
For a chunk under 64 KiB the limit is an eighth, so that ordinary views continue when large results, or another program, have taken three quarters.
`SegmentCleaner` has no such limit, because its moves free segments.

**Test.** `ResultSegmentTest.burstOfWritesLeavesSpaceForRaftAndSucceedsWhenSpaceReturns`.

**Cost.** A window that would have fitted into the end of the reserve waits until space is freed.
