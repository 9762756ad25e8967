# Updating views and deduplication

`GROUP BY` without a window and deduplication by `ROW_NUMBER` were refused. They are common in Flink jobs, and four of [Nexmark's queries](nexmark.md) need them. [The guide](../docs/updating-views.md) says what they do.

| Question | Choice | Why not the other |
|---|---|---|
| Arrival time, or a day of event time | Arrival time, in a window that never ends | Flink's aggregation without a window drops no late event and waits for no watermark. A day would also need the planner to recognize each expression that names one |
| All groups in each step, or the changed ones | The changed ones | The state never shrinks, so the rows of a step would grow without bound |
| How a step knows them | A hidden `MAX` of the arrival time, and a `HAVING` on it | "The groups of the step's input" is not known on every path: a pane can commit before its step, and an evicted shard merges all its input. With the `HAVING`, spills, standbys, copies and hedges stay as they are |
| What that `HAVING` costs | Only the groups that changed or had a row are evaluated | Any other `HAVING` on a window bound evaluates all groups, and keeps them all in memory. This one cannot become true without input |
| Retractions | None. What would need one is refused | Every stage, both protocols and the dashboard would need a second kind of row |
| After a restore | The totals continue from the backup | They restarted at first, like any long window. But a day becomes whole again tomorrow, and these never would. Kafka Connect sends the lost events again, which makes them exact |
| `CREATE VIEW`, or only `MATERIALIZED` | Only `MATERIALIZED` | A forgotten window would otherwise fill the disks with state |

**A deduplication is an aggregation** by its keys, with a `FIRST_VALUE` or `LAST_VALUE` for each column. Those skip NULL, so a second one says whether the kept row had a value.
A group for each event with a top-1 would have needed no such trick, but stores every duplicate, and without a window for ever. Keeping the first arrival uses a hidden `MIN` instead of `MAX`, and so publishes each key once.

The results are compared with DuckDB for random queries. Nexmark's q15 to q18 were exact on three nodes through a burst from 4,000 to 20,000 events/s and a killed node. That machine was overloaded, so no rate or delay is claimed.
