# Stages

`MergeTarget.Kind` named four merges, and eight classes branched on it. `PendingWindow` was a window, a pane or a second of dead letters, told apart by `paneEndMillis == 0` and by the sign of an id.
Sliding windows, distinct counts, keyed tables, joins and views over views each add merges, and would each have added a branch to all of those classes.

| Option | For | Against |
|---|---|---|
| More values of `Kind` | No new concept | Every feature edits the same files, and a forgotten branch is a wrong row |
| Every stage commits its output | One rule, and no hedging between stages | A top-k would pay a further replication and sequencing in series |
| Store the graph in the sequencer | Old windows keep their graph in any release | A format for every kind of stage. A feature level does the same with one number |
| **A graph derived from the plan, whose stages commit or forward** | Stored results keep their numbers, and an ordinary view has one commit | The graph of a plan must never change within a feature level |

Only the last was built. With the earlier owners, `bin/simulate delay --seeds 3` printed the same delays as release 0.6.0 in all 16 rows, to the millisecond. Exchange traffic fell by 0.1 of 16 kB/s per node.
[Key groups](key-groups.md) and [feature levels](feature-levels.md) were settled with it.

## The parts

| Class | Says |
|---|---|
| `engine.stage.Stage`, one class per kind | Its inputs, its `Spread`, its `Cost`, how rows enter its table, and how it ends: `Committing.finish` or `Forwarding.forward`, and their forms for a spilled table |
| `StageGraph` | The stages of a window, a pane or a second of dead letters. `explain` prints any graph |
| `StageInput`, and one `MergeInput` for each | What a merge waits for: `Units`, `Panes` or `Upstream` |
| `log.state.PendingInterval`: `ViewWindow`, `Pane`, `DeadLetterWindow` | Which slices and chunks are retained, when results are final, and what is published |
| `PendingStage` | The groups of one stage of one interval, their record counts, and whether each is pending |
| `GroupMerge`, `SourceRequests`, `Outbox`, `OwnerMonitor`, `ResultSender` | Coverage, hedging, standbys and commits. None of them names a kind of stage |

A new **stage** is a class and a line in `StageGraph`. A new **input** is a record in `StageInput` and a `MergeInput`; the compiler then shows its two switches, in `GroupMerge` and `PlanExplainer`.
A new **interval** is a subclass and an `IntervalId`.

What the present kinds did not need, and so is still missing:

- Every table is a `WindowMerger`. The first stage with another table extracts an interface from the methods that `MergeTable` calls, and returns it from `Stage.createTable`.
- A forwarding stage has one consumer. For several, `StageGraph.getConsumerIndex` returns a list, and `PendingStage.isPending` asks all.
- A merge has one output. A stage that both commits and forwards is two stages.
- Only the last stage may be `BY_ORIGIN` and commit, because its number of groups grows until the interval closes. For another, reserve `keyGroups.count()` result groups in `PendingStage.createAll`.
- `checkResults` and `ResultIndex.publish` take all groups before the dead letters for rows. A second committing stage needs its own range in both.
- `IntervalId` is stored as three numbers, and `OutputId` as a sign. A third kind of either needs a tag, and so a new entry version.

## Recipes

These are first drafts. [Long windows](long-windows.md) says how the first three were built instead. Each ends with a view in the simulator's `Schema`.

### Long state, for all that follow

1. **State.** Add `RunningState`, one table per view and key group, in a registry that outlives intervals, beside the merges of `MergeCoordinator`. It holds the end of the last pane that it contains.
   It is a cache: any node can rebuild it from a checkpoint and the later panes. It is a `Spillable` with an account in the memory pool.
2. **Input.** Add `StageInput.State` and `StateInput`. `isFinished` holds once the state has reached the previous step, and `poll` loads what is missing, as `PaneReader` does.
3. **Only committed panes enter the state.** A result can be discarded (`generation`), so a step merges its own units into a separate table, and finishes from both. Apply that table to the state when its pane commits.
4. **Checkpoints.** Add the interval `Checkpoint(view, endMillis)`, whose one `Committing` stage reads `State`. It thereby gets chunks, hedging and first-commit-wins. Its chunks are in `ChunkTable`, so repair, drains and backups cover them.
   The sequencer opens one when the retained panes exceed the last checkpoint's size, and releases what it covers when it is complete.
5. **By virtual group.** Write a checkpoint in the order of `KeyGroups.getVirtualGroup`, and store each chunk's first and last virtual group in its `ResultHeader`. A reader takes the chunks that overlap its range, and skips other keys.
   For panes, use `pane.getKeyGroups()` to find the groups that overlap: they lie in the same partition. Today `PaneReader` reads the group with its own number, because a pane has its window's key groups.
6. **Changes of the key groups.** Pin them per step, not per window, and switch only after a new owner has loaded its range. That is one more field in `OutputState`, set by a command from that owner.
7. **Standby.** `Assignment.getStandby` is the next node, and it repeats a late merge. Let it apply the same panes. For stages with state, `KeyGroupOwners` must then choose that node as the substitute too, instead of spreading the groups.
8. **Restarts.** A skipped pane, a restore's `LostHistory` and a new aggregate each start a new state, whose start time is stored in `OutputState.Version`.

### CUMULATE and long TUMBLE

- Move panes from `ViewWindow` into a list in `OutputState`, and give `IntervalId.Pane` no window. `getPanes` returns the range that a window needs. `findPane` and the pane count in `MergeCoordinator` are linear, and must not see a day of panes.
- A step is a `StepWindow`, a subclass of `PendingWindow`. It takes its slices together with a `Pane` of the same span: `WindowTable.addSlice` adds the slice to both. The step then needs no commit before its own.
  `UnitJob` would split the same section twice, so share the encoded rows of equal `Split`s. Both stages have index 0, and thus the same owner.
- Its graph is `RunningAggregateStage(Units, State)`, or a running candidate stage and the present `RankingStage`. A long `TUMBLE` has only panes and checkpoints until its last second.
- A step without input has rows, so `publishWindows` must create it instead of publishing an empty run. `PublishedWindows` needs a step beside its length.

### HOP

As `CUMULATE`, but the state retracts or keeps two stacks. Panes stay until they leave the window, so a checkpoint releases none of them: compact them instead, with an interval per minute and hour whose `PaneStage` reads `Panes`.
Views that differ only in their window can list the same panes, if the pane's `OutputId` is that of a hidden view.

### COUNT(DISTINCT) and PERCENTILE

These became [sets in each group](distinct-values.md) instead. The recipe remains for spreading one key over the nodes.

The planner adds a section to the partials, grouped by key and value, with its own `OutputId`. The graph is `DistinctStage(Units, Panes or State)`, which is `BY_KEY` on both and forwards one count or histogram per key, and then `AggregateStage` with a further input `Upstream`.
`UnitJob` already splits one section for each stage that reads units. `addRows` needs the contribution's `Source`, because forwarded rows repeat the window's record count instead of adding to it. Use `Spread.BY_KEY` even without group keys.
A pane gets a second committing stage. The approximate forms are ordinary accumulators, and need no stage.

### Keyed tables

Give the table an `OutputState`, with `OutputId.Rows(tableId)`, and a `DeltaWindow` for each second. Its `LastValueStage(Units)` commits the changed rows and tombstones, and its snapshots are checkpoints.
Retention must never see those chunks, so keep them in the `OutputState` and not in `ResultIndex`. A read by key goes to `KeyGroupOwners.getKeyGroupOwner`.

### Lookup joins

`WindowTable.createSlice` pins the table's version in the `Slice`, beside the feature level, and the slice retains that version's chunks.

- On owners: workers also group by the join key. `LookupStage(Units, TableVersion)` is `BY_KEY` on that key, and forwards regrouped rows to the aggregate. `TableVersion` is an input like `State`. Use the table's id as the stage's rotation in `KeyGroupOwners`, so that both have one owner.
- On workers: no stage. The version's chunk ids become part of the task's plan.
- After the aggregate: a `LookupStage` that reads `Upstream`, and commits.

### Views over views, and joins of aggregates

[Inner views](views-over-views.md#joins-and-second-aggregations) were built instead. The draft: add `StageInput.Output(OutputId)`, and an input that reads the other view's intervals as `PaneReader` reads panes. The upstream graph gains a stage that commits its typed rows. A join lists two such inputs, each keyed by the join key.
The downstream window has no slices: it is created with the upstream one, retains its chunks, and takes `getRecordCount` from it. This costs one commit per level. If the two have the same windows and are deployed together, append the stages to one graph and forward instead.

### Materialized filters

[Materialized views](materialized-views.md) says what was built. The draft: one `FilterStage(Units)`, `BY_ORIGIN`, whose table is `DeadLetterBlocks` under a neutral name. It precedes the view's dead letters, so it needs the reserved result groups described above.

### Event time

[Event time](event-time.md) says what was built. The draft: the event's window is a hidden group key in the arrival panes, and a window is a `PendingWindow` without slices, whose `Panes` are those that can hold its events.
