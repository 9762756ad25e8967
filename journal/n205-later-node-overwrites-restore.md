# N205: nodes that were added after a copy overwrote its restore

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

**What remains.** Before the copy has served, its disks are just old ones. And later nodes that are a majority of their own voters are the original cluster. The documents say to empty them.
`RestoreTest.laterNodesThatStartWithTheCopyDoNotUndoTheRestore` is expected to fail. The tester saw that case on real nodes, where chunks then had no copy.

**Cost.** A log's summary has its last entry's time. The consensus messages have version 7, and the handshake has version 4, which also keeps out nodes of 0.4.0.
