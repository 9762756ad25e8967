# H8: lost data was not reported, and its remedy did not finish

**Found by** the independent operations and storage testers. After lost nodes were replaced with empty disks, or all result files were deleted, no status showed `unavailable_data`.
Draining the nodes and dropping the table, as documented, never ended the drains.

**Cause.** Both the report and the release of lost input assumed that a live node holds the chunks that list it.

**Fix.** When every responsive node has answered a repair's request without the chunk, the node commits `MarkUnavailable`. Every node reports marked chunks. A copy that is found
later, or the return of a replica, revokes the mark. The dead letters of a dropped table are given up only if no replica that is down may return, and either a replica is being drained or the mark is 30 s old.
The old rule gave them up once two replicas were drained, which with three copies could discard readable input.

A lead from reading the code was real too: lost chunks held all 16 repair slots for 5 s each, and every scan started with them again. A search now ends with its last answer, and the least recently tried chunks go first.

**Tests.** In `ChunkRepairTest`: `everyNodeReportsChunksThatNoReplicaCanReadUntilOneCan`, `droppingTheTableReleasesLostInputWhoseReplicasAreLive` and `lostChunksDoNotStarveTheRepairOfOthers`.

**Cost.** One more command, and the marks in the snapshot.
