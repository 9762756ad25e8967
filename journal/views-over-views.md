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
That costs CPU like any further view; the effect on the upstream view's delay under load was not measured. A second aggregation needs the second option.

A reader of a long window has its own running state. `LongWindowReaders` refuses one that would not start together with its upstream view. Letting a new view start from a copy of
the upstream view's state log would lift that limit. If a table's first input commits between that check and the script, the reader's first window has a later `window_start`, as that of any new view.

A reader keeps all aggregates of its upstream view, also those that it does not select. One of them can make a record a dead letter, and the reader must then not count that record either.
An operator's `skip record` names one view, so it must be repeated for the readers.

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
