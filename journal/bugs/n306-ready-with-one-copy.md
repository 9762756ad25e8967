# N306: a node with a new, full disk is ready while a chunk has one copy

**Found by** the lead, with simulator seed 850064352, which also fails on 0.5.0: "the last copy of unpublished batch 4 was removed".
It was not reproduced on real processes.

**Cause.** The batch was acknowledged with copies on nodes 0 and 1. Node 2 was listed as the third replica, and such a replica fetches its copy only at the second scan that misses it.
Node 0 lost its disk, and the new one was full, so it removed itself from the list. `ChunkRepair.isUnderReplicated` counts listed replicas, not stored copies.
It found two, so node 0 became ready while only node 1 had the chunk. The simulator damages the next disk once all nodes are ready, and rolled back node 1's,
1.6 s after the acknowledgement. The batch was lost, and its window stalled.

No node deleted the copy. The checker does not see the replacement of a disk, so it reports the loss when the file's position is next written.
The simulator is right to trust readiness, as an operator would, and is unchanged.

**Exposure.** It took two lost disks, and a full replacement for the first, before the third copy arrives. That normally takes 1 to 2 s, and longer if the third node cannot fetch it.

**Failed attempt.** A node stayed unready until each chunk that it had given up was stored on it again or deleted. The seed then lost nothing, but failed the progress check,
because node 0 never became ready. `ChunkRepairTest.replacedDiskThatIsTooSmallGivesUpReplicasAndBecomesReady` failed too. A node that stays unready is more likely than this loss,
so the change was reverted.

**Fix.** A node that has left a chunk's list asks the listed replicas whether they have synced it (`CopyConfirmations`), and is ready once as many confirm as a commit needs.
After a restart it also asks for every chunk with a short list, which its previous process may have given up. Recording confirmations in the sequencer would have cost a command for each third copy.
Asking before leaving the list would deadlock two full replicas, since no replacement is chosen while they are listed.

**Test.** `ChunkRepairTest.replacedDiskThatIsFullIsReadyOnlyWhenTwoNodesStoreEachChunk`.
