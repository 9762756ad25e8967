# A lookup with a constant key moved after the aggregate

Found by an independent test of the SQL planner and engine, and by a trial of cases from public reports.

With `ON s.show_id = 1` and `GROUP BY s.host`, a change of the row turned "Ann 100, Bob 5" into "Bob 105". By event time the host was NULL. `SELECT DISTINCT` and updating views had the same fault (also `constant-lookup-key-relabels-events`).

**Cause.** The planner took an expression without columns for a constant of the window, dropped it from the keys, and evaluated it after the aggregate, as of `window_time`.

**Fix.** `PlanRules.dependsOnRecord` counts every lookup in a record expression. No marker in the plan is needed, because only `Aggregation` and `RowDeduplication` ask, and all their inputs are record expressions.

**Test.** `LookupJoinTest.lookupWithAConstantKeyStaysBeforeTheAggregate`. `lookupJoinsMatchDuckDb` has constant keys, and checks that a join before the aggregate reads no row after it.

**Cost.** Feature level 2. A query that selects such a column without grouping by it is now refused, as with any other key.
