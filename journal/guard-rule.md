# Moving and splitting conditions

## Problem

Five bugs of 0.7.0 had one cause. `QUALIFY`, the join of aggregations, `UNNEST`, the top-k and the second aggregation each moved or split conditions in their own way, and an expression then ran on rows that the query had excluded.
The comparison with DuckDB missed them, because its guards always stood in the same `AND` as the guarded call.

## The rule

An expression that can fail runs only on the rows that the earlier conditions have passed. `Guards` has the two ways to keep that: a copy of a condition that never fails may run earlier, and a value that is needed early takes its conditions along.

| Option | Result |
|---|---|
| Guard every expression, since any column can have a wrong type | Changes the filter or the aggregates of almost every view with an `UNNEST` or a `QUALIFY`, and so its running state |
| Guard only calls that can fail (chosen) | Of 2,000 ordinary random queries, 173 compile differently. `Failures` bounds the digits of exact arithmetic, so `amount * quantity` needs no guard. A column of the wrong type can still fail an event with an empty array |
| Keep each condition after the `UNNEST`, and copy it before | A UDF in it would run once per element. A check that the array has elements keeps it once per event |
| In the engine, ignore failures of events without elements | Changes no plan, but also hides the failures of a subquery before the `UNNEST` |
| Evaluate the `WHERE` of a second aggregation in the outer view | `n = 0 OR ratio > 5` would read the failed column `ratio`. The inner view evaluates it as a column instead |

`PlanRules` keeps the plans of level 1. For 3,000 random queries they equal those of 0.7.0 byte for byte, and `FirstLevelPlanTest` pins one query for each difference.

## The check

`RandomGuardedQuery` puts a guard and a failing value on opposite sides of each operator, over times from the years -69,000 to 73,000. With the rules of level 1, 99 of its 100 seeds fail.
