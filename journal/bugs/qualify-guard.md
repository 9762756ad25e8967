# A guard in QUALIFY protected nothing

Found by an independent test of the SQL planner and engine.

With `QUALIFY ROW_NUMBER() ... = 1 AND quantity > 0 AND amount / quantity > 100`, the first event of a key became a dead letter, and its duplicate was published as the first.

**Cause.** Each term, and each column of the `SELECT` list, became an aggregate of its own that ran on every event.

**Fix.** The calls that can fail run on the kept row. A UDF or a read of a nested value cannot, so it takes the earlier terms along. See [one rule for conditions](../guard-rule.md).

**Test.** `GuardTest.qualifyGuardsLaterTermsAndColumns`, and `DuckDbComparisonTest.guardedFailuresAndExtremeTimesMatchDuckDb`.

**Cost.** Feature level 2. Such a view has other aggregates, so replacing it begins its state again. A call that fails on the kept row now gives `_error`, not a dead letter.
