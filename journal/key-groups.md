# Virtual key groups

A view had as many merges as Kafka partitions, fixed when the cluster was created, and a merge's owner was its number modulo the nodes. A cluster that grew kept its first parallelism.
Going from 8 to 9 nodes also changed the owner of 8 in 9 indexes. That cost nothing while state lasted a minute, but long windows keep state for days.

The constraints: no key changes its partition, also in stored clusters with 3 or 7 partitions. An owner gets one contribution per unit, and commits one chunk, because a second chunk is a second commit in series.

## Dividing the keys

| Option | Chunks per window | Largest share, 3 partitions on 8 nodes | Moved from 8 to 9 nodes, 8 partitions |
|---|---|---|---|
| Each node has any set of virtual groups | Up to nodes × partitions | 1/8 | 1/9 |
| Equal ranges over all partitions | Up to nodes + partitions − 1 | 1/8 | 28% |
| Halve the largest range | One per node | 1/6, and still 1/6 on 9 nodes | 1/16 |
| **Equal ranges inside each partition** | One per node | 1/6, and 1/9 on 9 nodes | 1/16 |

The figures are computed. Only the last was built. Its cost: the largest share falls in steps, so 8 partitions on 15 nodes still have a group of 1/8. It is never larger than before the growth.
A new range is numbered into the middle of its partition, which moves a quarter to a third of that partition when it has three or more, instead of half.

The first idea was 2^16 virtual groups for every cluster. A third of the hash range is no multiple of 2^-16, so some keys of stored clusters would have changed their partition.
With 4,096 per partition, the partition is exactly the earlier function of the hash, and stored panes and results are valid as they are.

## Running state

A replica is loaded again whenever its range changes, and equal ranges all change with their number. So each added node reloaded a whole partition, and all state of a cluster that had grown from one node.
Running state now halves the largest range instead, as linear hashing does. Up to two ranges per partition the two are the same. Ordinary views keep equal ranges, because they have nothing to load and the busiest owner sets their delay.
The cost: a node can hold up to twice its share of running state.

| Share of both copies that is loaded, with one partition | Add | Drain |
|---|---|---|
| Equal ranges (computed) | 100% | 100% |
| Halving, 3 to 4 nodes and back (real processes) | 62% | 100% |
| Halving without transitional loads, 8 to 9 nodes and back (real processes, 2.6 million groups) | 14% | 24% |

The drain of 100% should have been 62%. The nodes also loaded the old ranges for their new slots, just before those ranges were replaced. They no longer do; that change was not measured by itself.

## Choosing owners

| Option | Busiest of 8 nodes, against the mean | Contributions per owner and unit |
|---|---|---|
| Rendezvous hashing of 8 groups | 2.6 | 1 on average |
| Of 32 groups | 1.8 | 4 |
| Of 128 groups | 1.4 | 16 |
| **A slot table in the sequencer** | 1.0 | 1 |

The first three are means of 5,000 random assignments. The busiest node sets the delay, so hashing lost. The table is one number per node in the snapshot, and moves only the slots of the node that came or went.
A node that is down keeps its slot, and its groups are spread by view id as before. Standbys stay the next node by id, which is already stable and one to one.

Entries before version 9 leave the table empty. Otherwise two nodes that replay an old log from different snapshots would derive different tables.

## Measurements

- A first version rotated the dead-letter groups by their stage's index. With 8 seeds, the median worst window under a stalled follower rose from 87 to 98 ms. On 40 new seeds it was 99 against 105 ms, so half of that was chance.
  We did not find the cause of the rest, and went back to the earlier placement, which gives 87 ms again.
- Real processes: release 0.6.0 with 2 partitions on 3 nodes was stopped inside a 20 s window, upgraded, grown to 5 nodes, had one killed and one drained, under a librdkafka producer.
  All 260,700 events were counted exactly in three views, and every key kept its partition and order. The nodes accepted 47, 32 and 21 contributions a second before the upgrade, and 45, 45 and 42 after it.

A partition's rows of one window were sorted by key, which no document promised. They are now sorted within each key group. `LargeResultIT` relied on that order and on one owner, and now uses a top-k for both.
