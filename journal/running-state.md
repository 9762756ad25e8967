# Running state

A window of up to a minute is merged from its panes when it ends. For a `HOP` of an hour that slides every second, that would be 3,600 merges a second, and a `HAVING` over 10 million groups would scan all of them each time.
A step must cost what its changed groups and its rows cost. Its bits must be those of one direct aggregation, and it is computed before its last pane commits, so it must leave no trace in the state.

All figures are thread CPU time on a machine whose 32 hardware threads were all busy with other work. They compare designs, and are no claim of speed.

## The design

| Problem | Answer | Class |
|---|---|---|
| Rehashing, compaction and spilling are linear in the state | 64 shards per key group, of different widths, so that they double in different steps | `Shard`, `ShardLayout` |
| A `HOP` must know what expires | Each shard keeps its encoded steps. They are read once, in order, so they spill first | `StepLog` |
| Expiry | `COUNT` and exact `SUM` subtract. Sets keep a count per value. All other aggregates use two stacks | `RunningColumn` |
| The last pane is uncommitted | Its groups are merged with the state in a temporary accumulator of 512 rows, or probed in a set | `RunningColumn` |
| `HAVING` | A bit per group, evaluated again when the group changes | `IndexedTable` |
| Top-k | A heap per shard and partition, on the first 16 bytes of the sort key. Equal prefixes are all passed on | `RankIndex` |
| The rest of the result path | The state yields finished values, in an ordinary table. So ranking, spilling and encoding exist once, and a candidate carries no set | `FinishedAccumulator` |

An uncommitted pane changes only the index, and leaves its groups marked as stale. There is no undo log: evaluating them again is right whether the pane was committed or discarded.

## Aggregates without an inverse

The experiment in `experiments/sliding-maximum` slides `MAX` over 3,600 steps of 5,000 events, on bare arrays. The memory is in addition to the panes. The range is over three runs, except in the last row.

| Input | Two stacks | Monotonic queues | Tree of seconds and minutes |
|---|---|---|---|
| 5,000 groups, random values | 0.08 to 0.10 ms, 91 MB | 0.20 to 0.22 ms, 2 MB | 0.54 to 0.64 ms, 4 MB |
| 5,000 groups, falling values | 0.08 to 0.09 ms, 91 MB | 0.52 to 0.56 ms, 328 MB | 0.56 to 0.68 ms, 4 MB |
| 1 million groups, random values | 0.40 to 0.49 ms, 152 MB | 1.8 to 2.0 ms, 146 MB | 42 to 44 ms, 187 MB |
| 1 million groups, falling values | 0.68 ms, 152 MB | 2.5 ms, 520 MB | Not run |

Two stacks won. Their cost does not depend on the values, and "falling" is not rare: it is every `MIN` of a time, and `FIRST_VALUE`. They need only `write`, `merge` and `clear`, so they also serve sums of doubles and variances, which have no monotonic queue.
They take the most memory in the first row, but it is two stacks of pages, which spill as cheaply as the steps do. The tree's cost grows with the window.

A flip reverses a whole window at once. Each shard flips at another step, so the worst slide of an hour took 10 to 13 ms for `MAX`, against a mean of 3.

A sum of doubles cannot subtract, because a large value pushes the low bins out, and its expiry must bring them back. Its bins now continue in a second long after 2^33 additions, which costs other sums one comparison per merge.

## Top-k

| Option | Verdict |
|---|---|
| Scan at each step | About 0.35 µs per group, which is what an evicted shard costs |
| Keep only the groups above a threshold, and scan when too few remain | Not built. While a burst leaves the window all counts fall together, so all shards would scan in the same steps |
| **A heap of all groups** | 30 to 40 bytes per group. Most groups are near a leaf, so a change is a few cache misses |

## Measurements

`benchmarks/micro/run SlideBenchmark` has the same slides. With 5,000 keys and 5,000 events a step, and three alternating rounds, a slide took, in ms:

| Query | 10 seconds | 1 hour |
|---|---|---|
| All rows, `COUNT` and `SUM` | 4.4 to 4.6 | 4.6 to 5.0 |
| `HAVING COUNT(*)` | 1.0 to 1.2 | 1.0 to 1.1 |
| Top 100 | 2.1 to 2.6 | 2.3 to 2.5 |
| `MAX`, string keys | 2.7 to 3.1 | 2.8 to 3.0 |
| `SUM` of doubles, before the change below | 5.4 to 5.8 | 5.5 to 6.3 |

On real processes, two single nodes ran at the same time with slides of 100 ms, 2,000 keys and 20,000 events a second. In three periods of 30 s, a whole node took 13.9, 15.8 and 12.9 ms per slide for 10 steps, and 15.2, 16.4 and 14.2 for 3,600.

When the longer window has more groups, it misses the cache more often. With 20,000 events a step over a million uniform keys, a top 100 took 18 to 20 ms for 10 s (165,000 groups), and 27 to 30 ms for 5 minutes (997,000).

One key group that grew by 50,000 new keys a step:

| View | Groups | Bytes per group | Median and worst step | Step without input | Replay |
|---|---|---|---|---|---|
| `CUMULATE`, `HAVING` | 30 million | 40 | 33 and 67 ms | 0.2 ms | 10 s |
| `HOP`, top 100 | 10 million | 80 | 49 and 58 ms | 2 ms | 10 s |

| Change | Its own gain |
|---|---|
| Rounding a sum of doubles without `BigInteger` | 5.4 to 5.8 ms per slide fell to 4.3 to 4.9 |
| Prefetching the heap entries of a batch | 31 to 36 ms fell to 27 to 30, with a million groups. Measured together with the next row |
| Prefetching the slots of long keys | None in a view without a heap: 34 to 36 ms became 35 to 38. Removed |
| Removing a group when it expires, and merging no step of a second twice. Each slide had searched all stale groups, which a replay never clears | Replaying a `HOP` of 7.5 million groups: 4.5 s fell to 2.0, and a restart of three nodes with 30 million from 36 s to 10, in one run each. The table above is from before |
| Keeping the rows of an evicted shard until it changes | A step without input over 4 million evicted groups: 1,384 ms fell to 3 |

## State beyond the memory

The first design evicted whole shards, and merged each again at every step that changed it. Random keys change all shards, so a step cost about 0.35 µs for every group on disk. That was exact, but a cliff.
Now a full pool takes these in turn. Each call frees a sixteenth of the state, or what the pool is over its limit, so that the pause stays short.

| What moves to disk | What a step then reads |
|---|---|
| The steps of a `HOP`, and its stacks | The step that expires |
| [Large sets of values](distinct-values.md) | The leaves that it changes |
| The earlier input of **cold groups**, which have no row, are far from the top-k and change seldom | A page of 2 KiB for each changed group that a Bloom filter does not rule out |
| Whole shards, if all groups have rows, or are large | All of a shard, if any of it changes |

A cold group's input is simply one more operand of the merge that an uncommitted pane needs anyway. So no group is ever moved back for a change, which the order of a `HOP`'s stacks would not allow.
Each shard has one run, which a spill rewrites. Tiers of runs would write less, but each would need a filter and a read of its own.
A heap remembers the best rank that it has sent to disk. If the top-k reaches that, the shard is loaded once, and chooses its cold groups anew. So it does after a new `HAVING`.

Three nodes with 230 MB each for state had a `CUMULATE` with `HAVING`, and a `HOP` with a top 100 and with `HAVING MAX`. They got 50,000 events a second over 100 million keys, and one node was killed. There was one run of each, and every checked window was exact.

| | `HOP` size | Keys at the end | Until the kill | After it |
|---|---|---|---|---|
| Evicted shards | 60 s | 3.9 million | Up to 0.7 s late at 3 million keys | 9 to 12 s late when the input ended, 20 s later |
| Cold groups | 100 s | 7.1 million | Up to 0.5 s late at 5 million keys | Up to 6.7 s late while the state was loaded, then on time |

One key group with 60 MB of memory got 20,000 keys a step. Its blocks were compressed, but read from memory. As an evicted state, the first row would take about 2,800 ms a step.

| View | Keys | Groups at the end | Median and worst of the last 20 steps, with their spills |
|---|---|---|---|
| `CUMULATE`, top 100 | All new | 8 million, ten times the memory | 38 and 285 ms |
| `CUMULATE`, `HAVING` | Nearly half are cold | 4.9 million | 221 and 429 ms |
| `HOP`, top 100 | All new, and all expiring ones are cold | 4 million | 251 and 410 ms |

So a changed group that is on disk costs about 10 µs, because it is read twice.

## Wrong guesses and limits

- The first version wrote checkpoints, with frozen shards and blocks by virtual group. Compacting the committed panes does the same with stages that exist, so it was deleted before it ran.
- Evicting a shard looked like the last resort that always helps. A `HOP` with few groups and a long log frees kilobytes that way, and then reads its whole window at each step. Such a shard now stays.
- The shards of a step run on one thread. They are independent, but the store and the top-k bound are shared.
- A `HAVING` or `ORDER BY` that reads a window bound evaluates every group at each step.
- Groups whose sort keys share their first 16 bytes with the last one of the top-k are all candidates.
