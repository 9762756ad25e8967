# Keyed tables

A table with a primary key must hold 2 million rows under 5,000 updates a second, lose none, and give a join one defined version on any node and in any retry.
All timings here are single runs on a machine with a load average of 45 to 75, with three nodes on 11 shared cores. They show that it works, and are no claims of speed.

## Where the rows live

| Option | For | Against |
|---|---|---|
| A long view that never resets, in `RunningState` on an owner and a standby | Exists already, and a read is one hash lookup | It has only the latest version, and a join needs the one from 1 to 2 s ago. Reads need a protocol to the owner. Each restart rule (skip, restore, replacement) would need an exception, and a forgotten one loses rows. It cannot remove a group |
| A copy in each node's heap | The fastest join | A table cannot exceed the heap, and each start loads it |
| **Sorted, immutable segments in the log, and a cache** | A version is a list of chunks. Repair, drains, zones and backups cover them unchanged, and no node owns a row | A read searches about 20 segments, and a cold one loads chunks |

Only the last was built. It reuses the stages, `StateSegment`, `Compaction`, `CompactionPolicy` and `Compactor` of [long windows](../docs/windows.md), and none of their placement.

| Decision | Reason |
|---|---|
| Offsets ascend over all partitions | `LAST_VALUE` orders by arrival time, partition and offset. That is not the commit order: two entries can have one time, and the time stands still after a clock step. A write to partition 0 then loses to an earlier, acknowledged one to partition 1. Producers accept gaps |
| A row is JSON text, and the hidden view has one key and one aggregate | Its plan never changes, so adding or reordering columns rewrites nothing, and a join reads columns with the existing `ITEM`. It costs 122 bytes for a product of four columns, about twice a positional form |
| Windows of 250 ms | A read waits for the open window. With 1 s it would wait four times as long, and with 100 ms a second has ten commits per key group |
| One key group per partition, for ever | Segments with different key groups are never compacted together, so deletions would have piled up after the first added node |
| The key comes from the value only | A Kafka key often is something else, such as the seller. Filling a missing key from it would write a wrong row silently |
| A change of the key or of a type is refused | The other reading, a new and empty table, lets an edited SQL file delete all rows |
| `skip` cannot give up lost rows | The next compaction would drop lost deletions and lost rows alike, and nobody could say which keys are wrong |

| Measured | Result |
|---|---|
| Loading 2 million rows from one Python producer | 9.2 s, and readable after 9.6 s. The table was up to 4 s behind |
| Stored bytes | 244 MB. Loading it all again made 498 MB, and 363 MB after the next compaction |
| A read during 5,000 updates a second | 149 ms at the median, and 320 at most, also through the kill of a node |
| A read without updates | About 3 ms |

The tiers allow about twice the first segment, and a compaction holds its output besides. Deleted rows stay until the later segments are as large as the first.

## The join after the aggregate

It is a function, `LOOKUP`, and no stage. A stage would need the groups in another format, and a commit or a message in series. Instead a complete merge lists its keys, `TableReader` finds their rows, and the merge ends as usual.
No version is retained explicitly: a compaction replaces segments by an equivalent one, so it only has to stop at the earliest version that an unpublished window can ask for.

| Measured | Without the join | With it |
|---|---|---|
| A top 100 of a 5-minute `HOP`, 2 million rows with 5,000 updates a second: median delay | 35 ms | 41 ms. The first window, with a cold cache, took 501 |
| 30,000 groups a second with uniform keys, the table in the cache, a binary search in each chunk | 30 to 60 ms | 170 to 230 |
| The same with a hash table per chunk, and one use of the shared cache per chunk and round | 45 | 115 |
| The same with a binary search and a cache of 150 MB, for 366 MB of chunks | 90 | 1,500: each window reads the whole table |

Still open: a compaction of the first segment makes the cache cold, and so does a change of the ranking node. Compressed chunks, or a cache of only the joined columns, would help the last row.

## Found on the way

- A snapshot names a kept definition by its id, and the hidden view has its table's. After `ALTER TABLE`, a node that restored a snapshot got the old columns. The simulator found it in 6 of 100 seeds.
- The last chunk of a result cannot be empty, because the sequencer knows its sender from the chunk's id. A spilled compaction whose last range has only deletions would have stalled.
- `spillway produce` used four producers, so a later line of a file could lose to an earlier one.
- The Kafka Connect transformation replaces a record's key by the 8-byte id of its source, which would have been read as a `LongSerializer` key. A tombstone now carries its own key in a header.
- The checksum that tells a retry from a reused sequence covered only values, so all tombstones were equal.
- Debezium writes a `DATE` as days. Without a schema it was a dead letter, whose remedy, a `'timestamp-unit'`, made it 1970-01-01.
- The joined rows of a merge had a limit that followed the heap, above which each lookup failed. An inner join then lost a whole window, and on another node it might not. They now spill, and only the columns that are read are kept.
- A bare key was read as a big-endian integer unless it looked like text, so the tombstone of 825373492 deleted 1234. The table now declares it, with Flink's `'key.format' = 'raw'`.
- With planted bugs, 12 simulator seeds found a compaction past a joined version in 7, and a read that does not wait in all. None found a compaction that drops deletions too early, because the simulated tables are small, so unit tests check that.

## The join before the aggregate

An event must see one version on any executor, a worker's start may grow by 100 ms, and nodes have no CPU or network to spare at the onset of a burst.

### On workers or on owners

In the second design, workers also group by the join key, and owners join those groups and group them again. `experiments/join-on-owners` runs both with the engine:
3 million events, 2 million products and 8 nodes. These are three runs of one round each, on a 32-core machine whose other cores were busy, so differences below 100 ns are noise.

| `category_stats` alone | Skewed, on workers | Skewed, on owners | Uniform, on workers | Uniform, on owners |
|---|---|---|---|---|
| Executor, ns per event above a scan without the view | 464 / 407 / 403 | -135 / 78 / 62 | 656 / 525 / 529 | 134 / 137 / 111 |
| Partials, MB per window | 0.3 | 2.6 | 0.3 | 17.2 |
| Combining, ms per node | 0.6 / 0.9 / 1.0 | 6.7 / 6.9 / 6.4 | 0.7 / 0.7 / 0.6 | 82 / 67 / 69 |
| Exchange, MB per window | Under 0.01 | 1.2 | Under 0.01 | 15.8 |
| After the close, ms per node | 0.1 / 0.2 / 0.1 | 13 / 10 / 11 | 0.2 / 0.2 / 0.1 | 153 / 118 / 131 |

Beside the views of `curio.sql`, which group by product anyway, the owners' design adds little combining, but the same time after the close.

**Workers won.** Their design takes more CPU in all, about one core at 3 million events a second, but on machines that a burst adds and before the window ends. The owners' cost is on nodes, in series, and grows with the keys.
Its figures also omit a further network round. And it is not general: a materialized view has no groups, an expression of event and joined columns must be factored or become a key, and a failure after the join has no record to reject.

### How a worker gets the rows

| Option | Why not |
|---|---|
| A task names its version's chunks, and a host fetches them by hash | The first plan. A key is searched in about 20 segments, and each compaction sends the same rows again. At the onset, 244 MB per host cannot arrive in a second. Not built |
| Blocks on demand | Keys are hashed, so the first task of any distribution needs nearly all blocks. Not built |
| A cache of keys in each worker, filled by its router | A node's cost would be per key and worker, at the onset. Not built |
| **A mirror per host: one mapped hash table of the joined columns, with all needed versions** | Chosen. A worker maps 16 files, a lookup is one probe, and a host gets each change once. A worker without a launcher's host must load its own first |

| Decision | Reason |
|---|---|
| A change is stamped with its first version, in one table | No copy per second, and a retry or a backlog reads an old version from the same files |
| The node or launcher writes, never an executor | A UDF can kill or hang an executor, and a paused writer would stop its whole host |
| A follower always starts empty | Nothing is synced, so no file from before a crash is trusted |
| The position is a time, not a chunk | Any node can continue it, and compactions cause no traffic. The exception is one that drops deletions which the mirror has not seen: it starts again |
| An executor returns a task instead of waiting | The same executors compute the keyed table, so waiting could deadlock |
| A mirror's columns are the row type of the `LOOKUP` | Each scan of a subset of views needs the same mirror, and `ALTER TABLE` changes no plan, so no long window restarts |
| Updates start 300 ms into the second | Otherwise each node reads 64 chunks and projects them just when windows are merged. Its gain was not measured by itself |

Looking up a vector's keys in three passes, so that cache misses overlap, gained less than expected. Above the scan, skewed keys took 351 / 404 / 346 ns before and 464 / 407 / 403 after, and uniform ones 946 / 747 / 491 and 656 / 525 / 529.
It stays for the uniform case, though one of its three pairs disagrees. In a profile with skewed keys, memory accesses are a third of the view's time, and the rest is spread thinly.

### Against Flink

Flink SQL's temporal join gives the same rows if a change's time is its arrival second plus 2 s, and the same oracle found them exact. With the usual 3 GB it spent most of its time in full collections, so it got 9 GB more, and no checkpoints.
The method and figures are in [the docs](../docs/performance.md#joins).

### Found on the way

- **A bulk load overwhelms small nodes.** The first runs of `sellers` on eight cold nodes of one core began 2 s after a million rows were acknowledged. The joining views were 20 s late from the start, and the burst met that backlog:
  its p99 was 57, 28 and 33 s, all rows exact, and views without a join were 3 to 7 s late. Rows are acknowledged far faster than they are applied, and nothing gives other tables priority over them. That is still so. The load now waits for its tables, and the p99 is 436 / 290 / 288 ms.
  That misses 250. Without the joins it was 194 / 223, in an earlier build. Untried: windows of 500 ms for keyed tables, which would halve their commits and double the wait of a read.
- A table that was behind for 30 s made the events' table refuse input, also for the views without a join. Those that join now [wait](../docs/reshaping.md#a-view-that-waits).
- A number in a joined `ARRAY<TIMESTAMP>` was read in the events' `'timestamp-unit'`, or after the aggregate in none.
- `ON x <> 0 AND p.id = 10 / x` failed for 0, because the key was taken out of the `AND`.
- The search for the earliest needed version walked the expressions of each late view in each entry: 14% of the consensus thread's samples.
- A scan that still has a dropped or finished view can ask for a version that no longer exists. It is planned again without that view.
- The simulator found three planted bugs: reading the latest row in its first 4 seeds, early work that is used in the next second in 7, and a mirror that misses dropped deletions in 49.

A Debezium truncate stays a dead letter. It would have to reach every key group, in commit order: a segment would need the offset of its truncate, and reads, compactions and mirrors would each compare with it.
