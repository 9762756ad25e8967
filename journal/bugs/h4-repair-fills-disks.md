# H4: repair filled the disks and stopped Raft

**Found by** the independent storage tester, who filled four disks nearly to the reserve and killed one node. The others copied its replicas until no byte was free.
Raft could not write, so retention could not be lowered either.

**Cause.** `ChunkRepair` never looked at the free space.

**Fix.** Repair writes only while three quarters of `log.reserved-disk-bytes` stay free. Half of the reserve is for the results of accepted input, which leaves a quarter for Raft.
Free space is measured every 200 ms, so the writes since the measurement are subtracted.

A second tester replaced a disk with a smaller one, and found two gaps. The optional third copies of results still filled it to the last byte, so a full node now gets a result only if its copy is required.
Replicas that did not fit stayed listed there and kept the node unready, so it now gives them up with `RemoveReplicas`.

**Tests.** In `ChunkRepairTest`: `repairLeavesDiskSpaceForRaftAndContinuesWhenSpaceReturns`, `fullDiskGetsNoOptionalCopyOfAResult` and `replacedDiskThatIsTooSmallGivesUpReplicasAndBecomesReady`.

**Cost.** On full disks, chunks stay below three copies and a drain waits until space is freed.
