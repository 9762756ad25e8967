# H3: four healthy nodes of five never resume

**Found by** the independent storage tester. One node was down, and the other four disks filled up 2 s apart. After space was freed, service did not return, also not after a restart.

**Cause.** A node stops Raft after a failed write, and the leader removed its id in order to invite it again. The invitation could not succeed, so the group shrank
to the dead node and two others. Fewer than five voters resume only if all of them answer.

**Fix.** A node that does not run Raft probes its disk, and reports the result in its heartbeat. It is neither removed for a new invitation nor invited while the disk fails.
That also ends the endless invitation that kept restarted nodes unready beside a full disk (part of H7).

An ordinary restart beside a dead node had the same flaw: for a moment the group had four voters, the dead one among them. Now the dead voter is removed first,
and gets the fifth vote back afterwards, under an id that it treats as lost.

Letting four voters resume with three was considered and dropped. It is unsafe if a removal to three voters has committed on the missing node and on an old disk.
Committing that removal on the old majority too would close the gap, but can leave a new leader that never commits.

**Tests.** In `VoterChangeTest`, `fourOfFiveNodesResumeAfterTheirDisksWereFull`, `restartedNodeBecomesReadyBesideAFullDisk` and the first step of
`fourOfFiveNodesResumeAtEachStepOfARestartedNodesReturn` failed before. Both scripts pass.

**Left.** Until a restarted node is ready, the group has three or four voters. If all nodes stop just then, those voters must all return, not just any four nodes.

**Cost.** A synced write of 64 KiB at each start. A restarted node waits up to 3 s longer for its vote if another voter has just become silent.
