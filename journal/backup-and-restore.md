# Backup and restore

**Decision:** a backup is the sequencer's snapshot and the chunks that it references. A lease in the replicated state keeps those chunks. A restore makes a new cluster,
whose offsets continue at a bound that grows with the wall time.

## The problem

The only backup was a copy of all data directories of a stopped cluster. Started again, it was the same cluster with an older state, and issued offsets a second time:
a consumer with `auto.offset.reset=error` read 10 of 30 new rows without an error (U3).

## Keeping the chunks

| Option | Verdict |
|---|---|
| Stop deletion on the serving node | That node has only its share of the chunks, and may fail |
| Stop all deletion during the backup | Keeps all input that arrives meanwhile, which in a burst fills the disks within minutes |
| Add a reference to each chunk at the start | Work on the main loop that grows with the retained data |
| A hold that records releases, and the chunks added after its seal | Chosen. Constant work per chunk, and it holds one state at most |

The snapshot cannot be taken at exactly the hold's entry without changing the Raft thread's encoder. So the hold has two phases, and the snapshot is taken between them.
The leader's snapshot thread encodes it, because encoding a large state on a main loop took over 100 ms (snapshots.md). The client decodes it and asks for chunks by id,
so the server keeps no cursor, any node can continue, and state that is added later needs no change here as long as its chunks are in the `ChunkTable`.

## The gap

| Option | Verdict |
|---|---|
| The backup's end plus a constant | A second restore of the same backup reuses the offsets of the first |
| The backup's end plus a rate times the time since | A view that only the lost history had starts at 0 again, and restores of different backups can overlap |
| A rate times the time since a fixed date | Chosen. 10^7 per second stays below 2^53, the limit of JavaScript readers, until 2053 |

The gap opens at the new cluster's first entry, not in the command: the original may run until then. With clocks that are behind, the second option is the lower bound.
A view's event id is a time, and a window that was open at the backup has the same bounds in both histories, with other rows. So the id also carries the time of the last resumption.

Publishing the lost windows as empty would cost one receipt each, 86,400 per view and day, and would state that they had no input. They are skipped.

## Windows that overlap the lost time

At first such a window kept its bounds. A 10-second window was published with 1,040 of its 4,420 acknowledged events, and neither its rows nor its receipt showed that.

| Option | Verdict |
|---|---|
| Do not publish it | Discards acknowledged events, also up to a whole window of those that arrive after the restore |
| A flag in the receipt and in the HTTP event | A Kafka reader of the rows cannot see it, and the rows stay wrong |
| End it at the lost time, and start another after that | Chosen. Every row is right for the bounds that it states |

The lost time ends at the first entry, and not before the next whole second after the backup. With clocks that are behind, new input would otherwise join a slice of the truncated window.
Entries can share a millisecond, so the backup's last one can lack events. Excluding it would need a recount of committed panes.

## Preparing several machines

An id derived from the backup and the seeds would need no second step, but two restores of one backup could then exchange disks. Nodes without an id could join the old cluster.
So node 0 draws the id, and the operator passes it on. Its low 20 bits check the backup and the number of seeds, because each node computes its share of the chunks by itself.

## Measured

Three nodes, the fraud workload at 20,000 events/s, one machine shared with other work. The windows of the three seconds around a first backup took 36, 24 and 23 ms, as the others did (21 to 55 ms).
The second backup copied 2.0 of its 3.3 MB, and continued on another node when its own was killed. Restored on four nodes, all 166,000 kept rows were equal to the original's, at the same offsets.

Four nodes, 20,000 events/s, a backup of 613 MB through a node that was no voter: 14 s at the default rate. The first window of that time took 137 ms, while the command's JVM started on the same cores, and the others 20 to 64 ms.
The 24 windows before it took 32 to 114 ms. The next backup copied 4.5 MB in 2 s, and the restore of one node took 2.8 s. A backup that was paused for over 60 s failed, and the cluster released its chunks.
