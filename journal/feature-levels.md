# Feature levels and rolling upgrades

**Problem.** Up to 0.6.0 every upgrade stopped the cluster, because the handshake and each message demanded equal versions.
0.7.0 has only one level, so nothing in it needs a choice of formats. But it is the older half of the next upgrade, and cannot be corrected by then.

## What selects a format

| Option | |
|---|---|
| Each connection agrees on the highest common version | Not enough. Entries, chunks and contributions are stored, relayed and forwarded, so their writer does not know their readers. A node that had written a newer file could not go back |
| A set of named features | Releases are linear, and each combination would need its own tests |
| A level that rises by itself once all nodes support it | The last restart would end the way back, just when the operator starts to watch the new release |
| **One committed number, and versions in the data** | Chosen. Every registered node reads the new level before it is committed, so a writer may switch whenever it learns of it, and no barrier is needed |

Only the writers of entries, snapshots, exchange messages and partials are passed the level. Passing it to all 25 formats would be dead code, so the others call `Format.getVersion()`, which throws once their row depends on the level.

A task needs more than a readable format. If two copies of one task grouped a record differently, two owners could each count it, or neither. So the slice's level is part of its `TablePlan`.
A field of `RunTask` was the first design, but the plan is what executors compile, and what early work is compared by. Merges need no pinned level, because the first complete result of a key group wins.

## The race with a node that goes back

The sequencer knows only the release with which a node last registered. It refuses the commit while a member is silent or fenced, which leaves the 300 ms after a crash, and an entry that a later leader commits.
Then the old release is the one that must stop. Two faults of the earlier code would have shown only with a second release:

- It checked the level after an entry's effects, and its Raft replica never did. That replica could have stored or sent a snapshot that it had computed by the wrong rules. After any failure it also went on applying entries until its loop stopped.
- A node that no longer supports level 1 stopped while it replayed the entries from before the commit. Too new is now judged only when it has caught up, and never between nodes in the handshake, where a lagging node would refuse the very peers that could tell it the level.

A refusal in the handshake does not stop a node: the peer may belong to another cluster with the same secret. The node stays unready and names the reason. Its own disk can stop it, through the file `feature-level`.

Launchers and workers are not in the replicated state. `spillway upgrade` checks those that are connected to the answering node, which includes every launcher. A platform's image cannot be seen until a worker runs, and is refused then.
The commit closes their connections before any task of the new level exists, because an executor that exits on an unknown message would be evidence against its record.

## Tests

`NextRelease` patches seven source files and compiles them against the built jars, in 9 CPU-seconds. A second Maven build needs a copy of the tree, and a stored patch file breaks with each nearby edit.
Each process of that build reports its first write of a new format, so `RollingUpgradeIT` shows that none is written before the commit and all five are afterwards. It does not change an engine rule or a stored pane.

The simulator's seeds from 100000000000000 restart nodes without waiting, propose the level ten times a second, and send nodes back at any time. 270 of them passed on the jars of `NextRelease`, across six families of schemas.
In 40 further ones a node went back 84 times before the commit and 10 times after it, but within 100 ms of it in only two, so `FeatureLevelTest` scripts that race. Simulated workers have no release of their own.

## Pacing

`/readyz` returns 200 while a node is still at step 0 of its ramp. The next SIGTERM then makes the step budget give the cold node all its work at once: in a log, from step 0 to step 4 in one entry.

| Worst window of each node's restart, ms ([method](../docs/performance.md#a-rolling-upgrade)) | Node 0 | Node 1 | Node 2 | Node 3 |
|---|---|---|---|---|
| After `/readyz` | 361 / 309 / 424 | 647 / 557 / 1,065 | 663 / 462 / 553 | 1,535 / 858 / 1,447 |
| **After `spillway wait`** | 291 / 250 | 259 / 422 | 380 / 241 | 253 / 238 |

The two rows ran side by side on the halves of one machine. The first paced run has no report: a limit of 250 s ended it, and the other two needed 244 and 247 s.
The limit of 500 ms holds in those two, and the goal of 200 is missed. Readiness itself does not wait for the ramp, because a starved node would never be ready, and a load balancer would withhold it.

Seven of the eight paced restarts stopped the leader, and six had their worst window right at the SIGTERM. A terminating leader handed over to the node that was stopped next.
Not tried: a successor that has already been restarted, which would make it two handovers instead of one per node, and a handover that waits until the closing window is published.
