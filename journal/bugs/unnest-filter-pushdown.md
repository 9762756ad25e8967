# A WHERE failed on events that CROSS JOIN UNNEST excludes

Found by an independent test of the SQL planner and engine.

An empty cart became a dead letter in `WHERE total / item_count > 100`. Also, a guard after a condition on the elements did not protect the key of a lookup before the `UNNEST`.

**Cause.** Leading conditions without an element moved before the `UNNEST`, and no others were copied there.

**Fix.** A moved condition that can fail follows a check that the collection has elements. See [one rule for conditions](../guard-rule.md).

**Test.** `GuardTest.conditionAfterUnnestFailsOnlyRecordsWithRows`, and `DuckDbComparisonTest.guardedFailuresAndExtremeTimesMatchDuckDb`.

**Cost.** Feature level 2. Such a view counts the elements of each event that passes its conditions.
