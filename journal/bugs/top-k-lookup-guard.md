# After a top-k, WHERE did not guard the key of a lookup

Found by an independent test of the SQL planner and engine.

A complete window had an omission row for a term that the `WHERE` excludes.

**Cause.** The conditions after a top-k were the only ones that were joined without guards.

**Fix.** They use `Guards.conjoin` too. See [one rule for conditions](../guard-rule.md).

**Test.** `DuckDbComparisonTest.guardedFailuresAndExtremeTimesMatchDuckDb`.

**Cost.** Feature level 2.
