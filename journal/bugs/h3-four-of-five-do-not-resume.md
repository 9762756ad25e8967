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

**Cost.** A synced write of 64 KiB at each start.

## While a restarted node has no vote

That fix left a gap: until a restarted node was ready, the group had three or four voters, which all had to return.

**Fix.** The leader now adds the node's next id as a learner first, then removes the stale voter, and only then invites the node. A learner that fails is promoted, as an absent voter is.
No voter is removed from four beside a learner. So "four voters and a learner" is entered and left only through configurations that commit on three of the same five nodes.
Any four of them include one intact holder of each commit, even if one disk is old, and `LogComparison` accepts them. A dead voter no longer has to leave first.

Six voters, with both ids of the node, were considered and dropped: the invitation would delete the log of an id that still votes.

**Tests.** `anyFourOfFiveNodesResumeWhileARestartedNodeHasNoVote`, and `anyFourOfFiveNodesResumeAtAnyTimeAfterARestartEvenWithAnOldDisk`, which cuts the power at 20 moments for each missing node.

**Cost.** Log summaries carry the learners, so the handshake has version 3. A node that does not accept its invitation within 3 s is replaced in the earlier order, so that it cannot block another candidate.
