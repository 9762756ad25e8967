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

## Recipe: the join before the aggregate

Not built. `LookupJoinBinder.checkForm` refuses it, and otherwise binds it already: in a record expression, `LOOKUP` needs only `ExpressionCompiler.setJoinedRows`.

Both designs start alike. A slice lies inside one second, so its version is `Lookup.getVersionMillis(slice.endMillis())`, and nothing need be stored. `WindowTable.getMinVersionMillis` must also count the oldest slice whose plan joins the table.
The router holds a slice's tasks until `TableLog.getAppliedMillis` has reached that version. `Speculator` may go on, because a job that commits into another second must not match: add the version to `SpeculativeJob.matches`.

| | On workers | On owners |
|---|---|---|
| Plan | As bound today | Group also by the join key, and by each event column that an expression mixes with a joined one. `SUM(e.amount * p.rate)` becomes `SUM(amount) * rate` only where rounding allows it |
| Runtime | A task names its version as chunk ids and checksums. A host keeps those chunks in files, as `JarCache` does, and `RowSearch` runs on mapped files. The base changes rarely, so each second adds four small chunks per key group | A forwarding stage ends as `MergeJoins` does, and regroups into the aggregate's keys. Panes need that stage too |
| Needs besides | A cache of decoded columns by key for each version, since a search costs some microseconds and a record 0.3. A projection of the base to the joined columns, since 244 MB per host cannot arrive within a second | Accumulators that merge a group under another key. A failure after the join has no record to reject |
| Weak at | The onset of a burst | Uniform keys: a node's cost is per key, 2 million in a second |
