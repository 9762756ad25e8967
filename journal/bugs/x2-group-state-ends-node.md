# X2: consumer groups exhaust a node's heap

**Found by** the independent limits tester. One connection joined groups with 718 MiB of metadata, and a 400 KB OffsetFetch got a response of 411 MB.

**Cause.** Only the store enforced the 16 MiB of group state, and the coordinator ignored its refusal. OffsetFetch answered each repetition of a partition, with its stored metadata.

**Fix.** The coordinator reserves each member's metadata and assignment against the limit before it keeps them, and otherwise answers `GROUP_MAX_SIZE_REACHED`.
OffsetFetch has the limit of 8,192 partitions that other requests have, and answers each partition once.

**Tests.** `GroupStateTest.refusesMembersPastTheLimitOfGroupState` and `answersARepeatedPartitionOnce` failed without their bounds. The node survives the tester's script.

**Cost.** None within the documented limits.
