# Long windows across nodes

`HOP`, `CUMULATE` and a `TUMBLE` of days keep state for much longer than a node lasts. [Running state](running-state.md) is the table on one thread. This entry is about the rest:
what is durable, who holds the table, and how a step commits. The constraints were that a step pays no further commit, that an owner's death costs under 500 ms with 30 million groups,
and that neither the snapshot nor the main loop's work grows with a window's length.

All figures of real processes are single runs of three nodes on 11 cores, on a machine with a load average of 33 to 58. They show function and order of magnitude, and no speed.

## A step and its pane

| Option | For | Against |
|---|---|---|
| The step waits for its pane to commit | No special case | A commit in series |
| The step and the pane each merge the same contributions, as [first planned](stages.md#cumulate-and-long-tumble) | They are independent | Twice the exchange traffic and merging |
| The owner adds its uncommitted pane to the state | One pass over the groups | A discarded pane needs an undo, or a reload |
| **The pane's merge hands its table to the step, which only reads it** | The state has only committed input | The groups are looked up twice: for the step, and again after the commit |

The first and the last were built, and the first remains as the path for a pane that has spilled, or that another node has merged. Median delays in the simulator, with round trips of 20 ms:

| | Keyed | Top-k per category |
|---|---|---|
| A short `TUMBLE` | 99 ms | 107 ms |
| `CUMULATE`, with the handover | 99 ms | 107 ms |
| `CUMULATE`, without | 165 ms | 176 ms |

Two copies of a pane can differ if a UDF fails in one. The rows of a step therefore carry their pane's digest of dead letters, and are discarded if another pane commits.

## What is durable

| Option | For | Against |
|---|---|---|
| Checkpoints of the live table, as first planned | One write of each group | It needs copy-on-write, or a pause. Only a holder at exactly that step can write it. The checkpoint of a `HOP` is all its steps again, so panes still pile up between two |
| A checkpoint from a private copy of the table | No pause | A third copy in memory |
| **Compact the committed panes** | It is an ordinary merge with spilling, on any node, and never touches the table. There is one durable form | A byte is written a logarithmic number of times, and loading reads about twice the state |

Only the last was built. A copy-on-write checkpoint of the table had been written, and was deleted. With 300 panes of any kind of window the sequencer never held 32 segments (`StateLogTest`).
30 million groups of a `BIGINT` key and a count were 150 MB in the log, and about 39 bytes each in memory.

Three rules came from asking what a node that is behind would see:

- A replica whose position falls inside a merged segment must load again. So the latest 8 panes are never compacted.
- A loading node reads each size tier for a time in proportion to its size, and each tier is replaced at a rate in inverse proportion. The chance of a collision is thus the same in each tier, and adds up.
  So compaction waits for 256 instead of 16 panes while a node has not reported its state.
- With tiers alone, a `HOP` with steps of a minute kept about a dozen unmerged panes of each step. A step of 4 s or more is now merged as a whole once it has ended.

The sequencer cannot count the records of a `HOP` window, because packing hides the steps. Replicas keep those counts, in a few bytes per step, and the sequencer only checks that all key groups agree.

## Who holds the table

Ordinary key groups move as soon as a node is slow, and spread over all others. That would load gigabytes at each change. A view's state instead stays with two nodes, and moves only when one is fenced, drained or added.
Nodes report what they have loaded, and each pane pins the placement, so that a report needs no event in the dataflow.

| Event | Groups | Worst window | A short view beside it |
|---|---|---|---|
| A node killed, `CUMULATE` | 30 million | 132 ms | 132 ms |
| A node killed, `HOP` | 30 million | 127 ms | 130 ms |
| A node paused for 2 s, `CUMULATE` | 30 million | 69 ms | 56 ms |
| A fourth node added | 6 million | 44 ms | 81 ms |
| A node drained | 6 million | 63 ms | 48 ms |
| All nodes killed, `CUMULATE` | 30 million | 23 s | 9 s |
| All nodes killed, `HOP` | 30 million | 36 s | 9 s |
| All nodes killed, one `COUNT(DISTINCT)` | 60 million values | 24 s | 10 s |
| A new `HAVING` | 30 million | 1.8 and 3.4 s | 28 ms |

The rows were exact after each run, and so was the last window before the gap of a restore onto five nodes.
A profile of the `HOP`'s load showed 64% of the time in a walk over all changed groups, once for each replayed step. That walk [is gone](running-state.md); the table has the run before it.

With 100,000 keys and events a second, three alternating runs of a sliding top-10 used 0.50, 0.63 and 0.49 node cores with a window of 10 s, and 0.57, 0.50 and 0.58 with one of an hour.
The runs lasted 50 s, so the hour's window packed panes and expired none. 100 such views of 1,000 keys used 1.5 cores, and 100 short ones 0.6.

## Admission

A view's late steps make its table refuse input, with the view's name. After an outage that was wrong: a night's outage leaves 28,800 steps of a second, all with rows, and refusing input does not shorten them.
We considered exempting a view while its lag shrinks. An overloaded view shrinks its lag whenever input is refused, so its lag could then grow without a bound.
A view is exempt only while its lag reaches new minima since the last outage.

Running state has its own memory pool. In the shared one, the largest table is spilled first, so each burst would have moved the state to disk.

## Wrong guesses

- Two simulator seeds seemed to lack whole key groups, and we suspected spilled state. The runs had ended while a subscriber had read only some partitions of a window, because a long window has rows after the last event.
  The checker now compares each published row count, and accepts a partial read only after the last input.
- One seed did not finish within its 40 s. It had one row per chunk and ten steps a second, which is 150 commits in series per second, and it progressed steadily. Schemas with such steps now have chunks of at least 400 bytes.
- A first test of the outage rule passed without the rule, because 16 steps are computed ahead and 50 were caught up in under a second. `StepBacklogsTest` replaced it.

## Not built

- Segments with different key groups are never compacted together. Each change of the cluster's size leaves a few until the window has passed them.
- Views that differ only in their window do not share panes, and a new view cannot start from another's state.
- When the key groups change, a node loads a range from the log even if it holds a larger range that contains it.
