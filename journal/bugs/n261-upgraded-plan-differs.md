# N261: an upgraded view differed from a new one with the same text

**Found by** the independent SQL tester. `TO_TIMESTAMP_LTZ` overflowed instead of giving NULL, a comparison had lost an explicit `CAST`, and `LEAST` had another scale.

**Cause.** `PlanUpgrade` rewrites plans without their text, so it cannot tell an explicit cast from an implicit one, nor `TO_TIMESTAMP_LTZ(x, 0)` from `TO_TIMESTAMP_LTZ(x * 1000, 3)`.

**Fix.** Once per cluster, `PlanRefresh` compiles each view and computed column again. It takes the new plan if both agree apart from logarithms, epoch clamps and the types of exact numbers.
Taking every new plan was rejected: release 0.2.0 could keep the text of a replaced query, and `DECIMAL` without a scale has changed its meaning.

**Test.** `PlanUpgradeTest`, which now expects the very plans of new views for the catalog of release 0.2.0. The first version missed an `IN` list that this release had split by type.

**After the fix.** Its tester found that a comment before `DECIMAL` hid the missing scale, and that two aggregates which the old plan had merged prevented the replacement. Both are fixed and in that test.

**Cost and limits.** The first start loads the planner on each node. A view that casts to `DECIMAL` without a scale keeps its stored number types, because its plan does not say which release compiled it.
