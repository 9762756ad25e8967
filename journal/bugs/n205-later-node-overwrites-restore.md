# N205: nodes that were added after a copy overwrote its restore

**Superseded** by [explicit cluster ids](../explicit-cluster-ids.md), which removed the rules and tests that this entry names.

**Found by** the independent operator tester. A copy of three nodes was restored after the cluster had grown to five, and the two later nodes kept their directories.
At the next full restart, 444 of 444 requests since the restore were gone.

**Cause.** A restore on the same addresses cannot be detected, so it starts no branch. The later nodes' logs had higher terms. No leader dismissed them, and they won the next comparison of logs.

**Fix.** Two facts show that such a log belongs to another history.

| When | Fact | Effect |
|---|---|---|
| The node registers | A leader has committed the registration, although the disk had seen a later leader before the process started | The node keeps a copy of its log, and continues without one |
| All nodes restart | A majority of other voters has lower logs that end later in time | Its reply counts as silence, which is always safe. So it does while that majority is still possible |

The first alone would not cover a node that first starts during a restart of the others.

The tester of this change found a gap. A later node that had never voted kept the abandoned list of members, whose higher epoch made two remaining nodes wait for drained ones.
Each registration now replaces a stored list whose epoch the cluster has not passed.

**Tests.** `RestoreTest`, whose cases failed before.

**Cost.** A log's summary has its last entry's time. The consensus messages have version 7, and the handshake has version 4, which also keeps out nodes of 0.4.0.

## A copy that has not served

The tester of the first fix saw later nodes undo a restore when all started together. The restored disks counted as lagging voters, followed the later log, and deleted the chunks that it had dropped.

**Wrong guess.** We had written that such disks are just old ones. But a node becomes a voter only after a majority of the previous voters has stored its addition.
If such a majority has no trace of the node that holds the best log, its disks were rolled back.

**Fix.** `RestoreDetector` then holds back the comparison of logs on every node, and `/readyz` names both ways out. Nothing is deleted.
If only a minority of those voters has replied, it waits 10 s for the others. One reply that knows more ends the wait at once.

The tester of this change found that the wait ended when one restored node of two was stopped for 4 s, because its reply expired. Each node now remembers that majority until it hears a leader (`waitOutlastsTheStopOfRestoredNodes`, which failed before).
A restarted node has forgotten it, so the 10 s above apply to it again.

**Rejected.** Ignoring the later logs would need no operator. But a restored copy of two nodes among five is also two old disks, and then the later events must survive.

**Tests.** `RestoreTest.laterNodesThatStartBeforeTheCopyDoNotUndoTheRestore` failed in all six cases before. On real processes, with a copy of three among five, 0.5.0 lost 128 of 128 requests of the copy.
Now the nodes waited, and had all 200 once the later ones were stopped. A copy of two among five had all 306.

**Cost.** A restart of all nodes takes 10 s longer if an outdated log is present and all its other voters stay silent. If most of them have outdated logs, it waits for one that knows more, or for the operator.

## What no fix can close

Each remaining case has a twin without a restore. The running nodes have the same disks and receive the same messages in both, and the promises require the later history in the twin.

| Restore | Twin |
|---|---|
| The later nodes are enough to resume alone | The early nodes are down, or were drained |
| They resume with at most half of the copy's voters, and the others start later | One disk is old, or lags, and the other early nodes are down. Four of five voters must resume, so any wait has an end |
| The copy has one node | That node's machine was rolled back, and must catch up |
| The cluster has since grown from a single node, or been recovered by force, and so has a new branch | The early nodes were down meanwhile, and must join that branch |

Only the operator knows the difference, and states it by emptying the later nodes. `RestoreTest.oneDiskFromBeforeTheGrowthCatchesUpWhileTheOtherEarlyNodeIsDown` passes,
and its twin `laterNodesThatMeetOneRestoredDiskDoNotUndoTheRestore` is expected to fail. Keeping the chunks of every disk that catches up would fill the disks of ordinary restarts.

One narrow case is possible but was left: the only later node was a learner when the cluster stopped, and the voters had not changed since the copy. A leader that loses power can leave the same logs, and only their times differ.
