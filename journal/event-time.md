# Event time

[The guide](../docs/event-time.md) says what it does. Results are final, so every executor, and every repetition of a task, must agree on which events are late.

## The design

| Problem | Answer | Class |
|---|---|---|
| A slice holds events of many steps | A hidden output, the *collector*, aggregates 200 ms of arrival time with the step as one more group key | `StepKeyIndex`, `StepBlocks` |
| A group's steps must meet in one key group | The collector hashes only the view's own key | `StepKeyIndex` |
| Lateness must not depend on the executor | The sequencer fixes the watermark in each new slice | `EventSteps` |
| A step needs the input of many collector windows | They are stored by step, merged by size from 64 segments on, and read while the step is still open | `CollectedLog`, `CollectedInput` |
| `HOP`, `CUMULATE`, top-k, spilling and backups | The view's own output counts in event time. Each step is one pane of the existing [running state](running-state.md) | `EventSteps` |
| A backlog after an outage | [Holds](watermark-holds.md) that expire once the writers are back | `ProducerBacklog` |
| A Connect task that lags | It reports when each partition last had nothing to copy. The report is a log entry | `CopyProgress`, `SourceBacklog` |
| A new view must not lack earlier events | It starts provisionally after the greatest event time, and is moved if an earlier slice proves to hold a later one | `CollectorStart`, `EventTimeBound` |

## Delay

The experiment in `experiments/event-time-delay` follows both kinds of view of one table, on three nodes. The figures are from the end of a window, plus the watermark's delay, to its reception.
The ranges are over three runs of 20 windows, on four cores of a machine that was busy with other work. They compare the views, and are no claim of speed.

| View | Median | Greatest |
|---|---|---|
| By arrival time | 20 to 30 ms | 58 to 121 ms |
| By event time | 235 to 264 ms | 449 to 535 ms |
| By event time, with a join | 235 to 264 ms | 446 to 527 ms |

The difference is about one window of the collector: a step closes only after all slices that had an earlier watermark are collected.

## Options that were rejected

These were judged on paper, unless the row says otherwise.

| Option | Why not |
|---|---|
| One output whose panes are by arrival and whose windows are by event time ([the first draft](stages.md#event-time)) | Every step would pin all panes that can hold its events, and read each once per step. Commits, pinning and backups would all need two time axes |
| The greatest event time only from committed panes of a second | It adds about two seconds to each result. Executors send `ReportEventTime` at once, and the commit carries the same value in case that is lost |
| A table per step in the collector | A load of history has thousands of steps in one slice |
| A pane per second of event time | A day of history would cost 86,400 commits, also for a window of an hour |
| A new view always starts a minute ahead | Built first. It is right, but a user waits a minute for the first row. It remains the fallback |
| Plan earlier slices again for a new view | Their input can be deleted already |
| Start the idle timeout when the table is created | A load of history that begins 10 s later would be late as a whole |
| After an outage, wait a fixed time | Too short for a large backlog, and too long for a small one |
| After an outage, wait while any event is late | One producer with a slow clock would hold all windows |
| After a restore, leave a gap for the lost time | Kafka Connect sends those events again, and they would all be late |

## A step that lost its events

A `TUMBLE` was replaced by a `HOP`, and one entry then moved the watermark past the open steps of both. Steps with input get their panes 16 at a time, and so do steps without input, but the second count began at the switch.
It reached steps that had input and no pane yet, and they were published as empty. Now it ends at the first such step. The simulator had not found this, and `EventTimeIT` covers it.

Derived views by arrival time have no such gap, because a pane exists as soon as its inner window is read, and their clock never passes an unread one. Four random runs on real nodes agreed: sparse input, steps of 100 ms,
about 130 changes between six kinds of view, drops, and paused or killed nodes gave 12,838 exact windows.

## Limits

- A collector shares no key index with other views, and its tasks get no speculative copy.
- A table with a view by event time is cut into 5 slices a second instead of 3, also for its other views.
- While a start is provisional, for about two seconds, both definitions read the input. An expression that fails in both gives two dead letters.
- After a restore, a `TUMBLE` step that overlaps the lost time holds only the events that were kept or sent again. `lost_history` is the only sign.
- Over the flow control limit, a table's merges commit one after another, and each collector has five a second. That is [known issue](../README.md#known-issues) E1. It was wrongly taken for the only cause of backlogs of over 40 s at the simulator's 200 bytes: see [dropped answers](bugs/dropped-answers-wait-for-a-timeout.md).
  It is not fixed: outside tests that limit is at least `limits.max-memory-bytes`, and any overlap of merges there takes memory that the node lacks.
