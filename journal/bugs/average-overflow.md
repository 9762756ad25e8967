# AVG overflowed although its result fits

Found by an independent test of the SQL planner and engine.

The average of 200 values of 10¹⁸ in a `DECIMAL(38, 18)` failed, also with `DISTINCT`.

**Cause.** `AVG` is `SUM / COUNT`, and the accumulator checked the range of the sum.

**Fix.** `SumEvaluator` checks it when an expression reads the sum, except as a dividend. A wider type in the plan would have changed the aggregates of stored views, and so discarded their state.

**Test.** `AggregateTest.averageFitsAlthoughItsSumDoesNot`.

**Cost.** One more copy of each wide decimal result. It needs no feature level, because one merge commits each row.
