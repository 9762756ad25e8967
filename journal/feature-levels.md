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
Then the old release is the one that must stop. Three faults would have shown only with a second release:

- It checked the level after an entry's effects, and its Raft replica never did. That replica could have stored or sent a snapshot that it had computed by the wrong rules. After any failure it also went on applying entries until its loop stopped.
- A node that no longer supports level 1 stopped while it replayed the entries from before the commit. Too new is now judged only when it has caught up.
- The first draft of the handshake refused a peer that is too new for the level. A lagging node would then never have heard that the level had risen.

A refusal in the handshake does not stop a node: the peer may belong to another cluster with the same secret. The node stays unready and names the reason. Its own disk can stop it, through the file `feature-level`.

Launchers and workers are not in the replicated state. `spillway upgrade` checks those that are connected to the answering node, which includes every launcher. A platform's image cannot be seen until a worker runs, and is refused then.
The commit closes their connections before any task of the new level exists, because an executor that exits on an unknown message would be evidence against its record.

## Tests

`NextRelease` patches seven source files and compiles them against the built jars, in about 3 s. A second Maven build would take a minute, and a stored patch file breaks with each nearby edit.
Each process of that build reports its first write of a new format, so `RollingUpgradeIT` shows that none is written before the commit and all five are afterwards. It does not change an engine rule or a stored pane.
