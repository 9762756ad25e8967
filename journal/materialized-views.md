# Materialized views

A view without an aggregate must publish each row once, keep duplicates, and have one order whatever the tasks were. It can pass every event of a burst, and a node's cost must stay per byte.

| Option | For | Against |
|---|---|---|
| A hidden group key of the record's partition and offset | No new runtime code | A node hashes each row twice, sorts it, and encodes and compresses it. Each row counts toward the key limit |
| **Executors encode one compressed block per input range, and nodes sort the blocks** | The code of the dead letters. A node never opens a block | A block with one row has a 61-byte header and compresses badly |
| One block per task | Compresses well | The order would depend on how the input was cut into tasks |

The first was measured as an ordinary view that groups by all its columns, one of which is unique. Both ran on one thread over 400,000 generated events, with five columns and 8 key groups, alternately three times.
Each figure is the range of those runs, of which each is the best of four passes, on a busy machine. "Node" is validating, combining, splitting, merging and encoding.

| Events per batch | Share that passes | Node ns per row: blocks | keys | Executor ns per event: blocks | keys | Bytes per row: blocks | keys |
|---|---|---|---|---|---|---|---|
| 200 | All | 18 to 35 | 1,419 to 1,704 | 1,406 to 1,906 | 813 to 1,087 | 24 | 26 |
| 200 | 3% | 161 to 170 | 951 to 1,166 | 485 to 558 | 458 to 479 | 62 | 30 |
| 200 | 0.1% | 1,070 to 1,802 | 3,256 to 5,507 | 460 to 998 | 470 to 936 | 181 | 28 |
| 10 | All | 66 to 188 | 921 to 1,767 | 1,912 to 3,093 | 910 to 1,682 | 45 | 26 |

Blocks move the cost from nodes to executors, which scale. They store up to six times the bytes, but only where rows are rare. These figures precede the reuse of a repeated timestamp's text.

| Question | Answer | Why |
|---|---|---|
| Kafka key | None | The producer's key can be a value that the view hides, and no column is known to be one |
| Partition | That of the event, modulo the view's | It keeps each producer key's order. Spreading by ingesting node, as dead letters do, would not |
| Key groups beyond the partitions | Stay empty | A partition's order would otherwise depend on the number of nodes. The work is per byte |
| Window | 1 s, or a `TUMBLE` that divides it | A shorter default would cut the slices of all views of the table, and multiply the receipts |

The order needs each record's offset, so the table's last chunks are not aggregated before their commit, as with `FIRST_VALUE`.

Three nodes, three workers and the generator on four shared cores took 2,760,000 events with a view of all their columns, 200,000 a second for 12 s. Its receipts had a row for each, and nothing was refused.
