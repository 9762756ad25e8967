# Fifty failed inner rows counted as one dead letter

Found by an independent test of the SQL planner and engine.

The `WHERE` of a second aggregation failed on 50 rows, and the receipt counted one dead letter.

**Cause.** The condition became the `HAVING` of the inner view, whose one omission row was the dead letter.

**Fix.** `InnerConditions` lets such rows pass, and evaluates the condition again as a column, with the group keys. That covers `HAVING`, subqueries, the sides of a join and the conditions after a top-k.
A failure before an inner top-k is still one dead letter with the count, because those groups have no rank.

**Test.** `GuardTest.eachInnerRowWhoseConditionFailsIsADeadLetter`.

**Cost.** Feature level 2. Each row of an inner view whose condition can fail has a few more members.
