# A guard did not protect the key of a join of aggregations

Found by an independent test of the SQL planner and engine.

With `ON s.term RLIKE '^[0-9]+$' AND c.product_id = CAST(s.term AS BIGINT)`, a `LEFT JOIN` lost the row of `lamp` as a dead letter.

**Cause.** The key was an unconditional column of the inner view.

**Fix.** A key that can fail takes the earlier terms of `ON` along, and the terms of a following `WHERE` are copied into the inner view, through any number of joins. See [one rule for conditions](../guard-rule.md).

**Test.** `DuckDbComparisonTest.guardedFailuresAndExtremeTimesMatchDuckDb`.

**Cost.** Feature level 2. If the guard reads an aggregate, the rows have no Kafka key, as with a join key that does.
