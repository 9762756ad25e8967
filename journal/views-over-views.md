# Views over views

Flink scripts name their filters and projections as views, and rank or filter an aggregate in a further view. Both were refused.
A reader must publish exactly what the rows of its upstream view imply, and must not delay that view.

| Option for a reader of an aggregating view | For | Against |
|---|---|---|
| Ingest the upstream rows again | No new plan | A second arrival time, so other windows, and a whole window of delay |
| The upstream view commits typed rows, which a stage of the reader loads ([stages](stages.md)) | The aggregate is computed once. A late reader sees the whole of a long window. It allows a second aggregation | A further commit in series for the reader, further bytes in the upstream view's commit, and a new kind of interval, input and retention |
| One graph with a committing stage for each reader | The aggregate is computed once, with no further commit | The views close, wait and fail together, so a slow reader delays the upstream view |
| **Inline the upstream text** | No runtime code, so hedging, spills and exactly-once are those of any view. Neither view waits for the other | The aggregate is computed for each reader. The chain has one window, aggregation and top-k. A late reader lacks the past of a long window |

Only the last was built. The views of a table share the scan and their equal subexpressions, so a reader adds one group table, its partials and its merge.
That costs CPU like any further view; the effect on the upstream view's delay under load was not measured. A second aggregation needs [more](#joins-and-second-aggregations).

A reader of a long window has its own running state. A new one [starts from a copy](#late-readers) of its upstream view's, and `LongWindowReaders` refuses the cases without a copy.
If a table's first input commits between that check and the script, such a reader's first window has a later `window_start`, as that of any new view.

A reader keeps all aggregates of its upstream view, also those that it does not select. One of them can make a record a dead letter, and the reader must then not count that record either.
An operator's `skip record` names one view, so it must be repeated for the readers.

## Joins and second aggregations

A join of two aggregations, an aggregation of one, and longer windows over one all need the finished rows of a window as the input of another exchange.

| Option | For | Against |
|---|---|---|
| One view whose table has the groups of both sides, and further forwarding stages | No further commit, and one state that restarts as a whole | A view, its slices, its dead letters and its column switches would all need several tables. Longer windows need two levels of state |
| The inner window's start as a hidden key of the longer window | No runtime code | Each step would aggregate all inner rows of its window again: 86,400 per key for a day of seconds. No `HOP` inside |
| A stage on the owners that loads typed rows | No JSON | A second scan and partial aggregation on nodes, with its own repartitioning, memory limits, failures and hedging |
| The right side as a keyed table of one window | Lookups exist | Joins only, string keys, and each owner reads all of it |
| **The inner view's committed chunks become a closed slice of the reader** | Executors, workers, hedging, spills, panes, running state and dead letters apply unchanged. Any depth, and event time | A round of tasks and a commit per level. Rows are encoded as JSON and parsed again |

Only the last was built. The dataflow changed in three places: a result's header lists its batches, a slice has a close time, and a push is deferred until its slice exists.
JSON is exact for every scalar type, which the comparison with DuckDB checks for random ones.

Each reader has private inner views, as a filter has its own aggregate. Reading a published view's rows would save that work and give a late reader the past of a long window.
But two published views that began at different times could then never be joined, and a replacement of one would have to switch the others' readers.

**A join is an aggregation.** With one row on each side, the group of a join key has both, and `MAX` of each column is its value. If one side has several rows per key, each is a group, and sorts directly after its partner.
It reads the partner's aggregates through an index, so a long string is not copied for each. That also works range by range in a spilled table. Many rows on both sides would need a product that fits no group table, and are refused.

**Finished windows wait in a queue of the reader.** The first design left them unpublished in the inner view until its sibling had caught up. That retains their input, so a stalled UDF on one table would have held the other table's dead letters.

**Both sides restart together** at a replacement, because the whole family switches at one time. After a skip, the other side can already have finished later windows. The join then compares the two window starts, skips what differs, and schedules a common restart.

**A replacement by event time** cannot change an inner aggregation. Each scan switches at a time that follows from its own table's watermark, so rows between those times would belong to neither definition.

The simulator found one deadlock, at seed 21000000000117. After a derived view was replaced by a plain one, the plain windows closed before their derived predecessors.
Under memory pressure the earliest close runs first, but only an output's oldest intervals request their input. An output's intervals now close in order.

## Late readers

An alert on the day's totals is usually created while those run. That was refused, because the reader would have lacked the morning.

The reader has the aggregate of its upstream view, so it can use that view's segments as they are. The slices that are open at its creation do not compute it, so it waits until the upstream view has committed them, and then adds a reference to each chunk.
Nothing is copied on disk, and from then on the two logs are independent. A view that merely has an equal aggregate gets no copy: its `window_start` would then depend on unrelated views.

Three cases stay refused. A replacement switches with versions that are already scheduled, the open steps of event time are in a collector's log, and a long window over an aggregation would need its inner views' unread rows too.

## The catalog

A named query stores only its text and its columns. It is in a list of its own, so that no code that runs or publishes views can meet one.
Dependencies are not stored: `References` finds them in the syntax tree, which works while a script has left a view invalid, and needs no change of `ViewDefinition`. Only statements that contain the name are parsed.

| Question | Flink | Here | Why |
|---|---|---|---|
| Drop a view with readers | Allowed; they fail at their next use | Refused | Readers are running, and a text must always match its plan |
| Replace it | Running jobs keep the old text | Readers switch | The same |
| `*` after a new column | Fixed at creation | Includes it | The same files must give the same catalog in a new cluster |
| Replace a publishing view by a query without an aggregate | | Refused without `DROP VIEW` | A forgotten `GROUP BY` would delete its history |

Kafka's metadata has no error text. A named query gets `INVALID_TOPIC_EXCEPTION`, because the Java consumer waits forever for an unknown topic.

Inlining exposed an older gap: nothing refused `PROCTIME()` in a query over an aggregate, although a group has no arrival time.
