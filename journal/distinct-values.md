# Distinct values and percentiles

## The problem

`COUNT(DISTINCT)` and `PERCENTILE` need every different value of a group. One group can have 100 million, more than a block or the heap, and a sliding window must add and remove a step at the cost of that step.
The engine had assumed that a group is small, and never divided one.

## A set in each group, or a row for each value

[Stages](stages.md) proposed to group by key and value, and to count in a second stage. Its first stage is an ordinary `GROUP BY show_id, viewer_id`, so it could be measured without being built.

The figures are nanoseconds of thread CPU time per event, for one window of 600,000 events of the load generator with 2,000 shows, in tasks of 10,000 and on 6 combiners. Each is the best of six rounds of one run.
The machine's load average was 14 to 24, which about doubles the cost of the scan.

| Aggregate | Task | Combine | Split | Merge | Total | Bytes sent per event | Bytes held per event |
|---|---|---|---|---|---|---|---|
| `COUNT`, for comparison | 717 | 5 | 1 | 0 | 733 | 0.1 | 0.1 |
| A row for each key and value, without the second stage | 809 | 88 | 46 | 79 | 1,035 | 9.2 | 50.0 |
| **A set in each group** | 775 | 94 | 18 | 60 | 953 | 2.7 | 9.4 |
| The same, of strings | 912 | 151 | 36 | 108 | 1,213 | 17.1 | 49.8 |
| `APPROX_COUNT_DISTINCT` | 796 | 59 | 32 | 24 | 916 | 1.6 | 4.8 |
| `PERCENTILE` | 858 | 129 | 16 | 70 | 1,084 | 2.0 | 12.8 |
| `APPROX_PERCENTILE` | 858 | 55 | 6 | 18 | 947 | 0.7 | 3.4 |
| `VAR_POP` | 803 | 9 | 1 | 1 | 824 | 0.3 | 0.6 |
| `LAST_VALUE` | 846 | 8 | 1 | 1 | 860 | 0.4 | 0.3 |

Sets take a fifth of the memory and under a third of the traffic. Rows have two advantages:

- **They spread one key over the nodes.** But each step would forward a count for every key and key group, unless the second stage had running state too. A `HAVING` over millions of addresses would then cost its state, not its changes.
- **They are cheaper when each group has one value.** By `ip`, a set costs 1,486 ns and 124 bytes, against 1,071 and 58 for a plain count.

We chose sets. Executors and combiners sort and deduplicate a hot key's values on all nodes, and its owner divides each large batch among its merge threads. Its memory stays on the owner and the standby.

## The set

| Option | Verdict |
|---|---|
| A hash table | Not built. Doubling 100 million values stops a step for seconds, and so do segments, which fill at the same time. Stored sets and percentiles need a sort anyway |
| Roaring bitmaps | Not built. Random 64-bit ids cost a container each |
| A 128-bit hash in place of a string | Not exact |
| **A B+ tree that changes by sorted batches** | One structure for distinct values, percentiles and their sketch. Its pages are already in the order of the stored format and of an external merge, and its subtrees are independent work for threads |

One group grew by a million random values per step, with three helper threads on the same busy machine. The times are medians of 20 steps.

| Values | Bytes per value | The count with an uncommitted step | Adding that step |
|---|---|---|---|
| 20 million | 9.4 | 20 ms | 65 ms |
| 60 million | 9.4 | 49 ms | 101 ms |
| 100 million | 9.4, and 9.5 by the heap | 70 ms | 140 ms |

A sliding window keeps a count per value, and adds the expiring step with the opposite sign. Keeping each value's last step would serve only distinct counts, and the running state keeps the steps anyway.

The cost of a slide does not depend on the number of steps, but it does on the cache. One key group with 250 shows and 75,000 events per step took these milliseconds of thread CPU time,
for finishing the step, adding its pane and expiring the oldest one. Each is the median of 40 steps, at a load average of 50.

| Aggregate | 10 s | 1 minute | 5 minutes | State at 5 minutes |
|---|---|---|---|---|
| `APPROX_COUNT_DISTINCT` | 19 | 23 | 25 | 138 MB |
| `APPROX_PERCENTILE` | 9 | 8 | 8 | 24 MB |
| `COUNT(DISTINCT)` of 40 million viewers | 31 | 86 | 190 | 460 MB |
| The same, once branches update their totals only for changed children and pages remove entries by block copies | 30 | | 159 | |

In the large exact sets nearly every value misses the cache. Pages of 96 entries instead of 256 gave 153 ms, and prefetching them 165, so neither was kept.

All percentiles of one value are elements of one aggregate. Three separate ones would have tripled the state and the 350 ns.

## Beyond the heap

| Where | How |
|---|---|
| A pane or a combiner's block | A large set follows its group in slices, each with the key again |
| A merge's sorted runs | It gets runs of its own, which are merged when the result is read |
| The state of a long window | Its leaves move to disk, and keep their totals and their later changes in memory. Reading all runs at each step would never let the view catch up, even without input |
| The candidates of a top-k | They carry results instead of states |

Three nodes got random values for one group over HTTP, a tenth of them repeated. The load average was 25 to 50, and each row is one run.

| Input | Heap | Result |
|---|---|---|
| 100 million integers at 600,000 a second, in a `CUMULATE` of 1 s | 5 GiB | All 171 windows exact, with 873 MB of state. The nodes logged 7 commits later than 300 ms, the worst after 975 |
| 12 million strings at 150,000 a second, in that window and in a `TUMBLE` of a minute. One holder of the state was killed | 768 MiB | All 247 windows exact, and no node ran out of memory. Input was refused at times, and the worst window was 51 s late |

Random values touch every leaf, so a step of a set on disk reads all of it twice. Ascending ids read only the last leaves. A Bloom filter per leaf would help only with values that are new, and was not built.

## The approximate forms

Both must have the same bits in any order of merging, which excludes t-digest, KLL, and any estimator that uses the history of its registers.

- **HyperLogLog** has 2^14 registers. Its estimator needs only the number of used registers and one integer sum, which each change updates, so reading a result scans nothing.
  In a sliding window, a register keeps the ranks that no later step has reached.
- **A more precise sparse form** would make small counts exact. A sliding window would need it beside the registers, to return to it when the count falls. Without it, 0.3% of the groups with 10 values report 9.
- **The percentile** rounds a value to 7 significant bits, which takes no logarithm and keeps small integers exact.

## Variances, and first and last values

A variance keeps the exact sums of the values and their squares, and rounds once. The four bins of a `DOUBLE` sum would lose the variance of values with a large mean.
Flink returns the argument's type, so that the deviation of integers is truncated. We return a `DOUBLE`.

`FIRST_VALUE` is the `MIN` of a tuple of position and value. The tuple reads the arrival time, and a table with such a view already aggregates nothing before its commit.
Adding the offsets to a speculative partial afterwards would keep that head start, but each such state would have to remember its batch.

## Wrong guesses

- We blamed mispredicted branches in the search of a page for the 75 to 94 ns of combining. A search without branches measured 76 and 91, and was dropped.
- A slice had no minimum size. With the simulator's chunks of one byte, each value became a replicated chunk, and seed 2000000000011 did not finish in time.
