# F1: decimals overflowed at 10 after a division

**Found by** the independent SQL tester. A top-k by `AVG(price) - 4.99 / SUM(quantity)` returned the products 7, 8 and 9 instead of 98, 99 and 100.

**Cause.** The quotient is `DECIMAL(38, 37)`. A common type past 38 digits gave up integer digits, and both operands were cast to it.
A second division, `%` and `SUM` of such a quotient had the same defect.

**Fix.** A derived type gives up scale, down to 18. Operands that the result type cannot hold exactly keep their own types, so a comparison is exact and a sum is rounded once.
`PlanUpgrade` derives the types of stored plans again, once per cluster, and each affected view switches at a window boundary.

**Test.** `ScalarExpressionTest`, and `DuckDbComparisonTest` with quotients as operands. The comparison had no decimal division at all, because DuckDB divides in floating point;
it now gets the equivalent product. `PlanUpgradeTest` runs a catalog that 0.2.0 planned, with and without the upgrade.

**Cost.** Operands of different scales take the `BigDecimal` path. A result of 10²⁰ or more can still fail, with an error.

**Rejected.** Flink's minimum scale of 6 would silently round `DECIMAL(38, 18) + SUM(bigint)`, which was exact. Compiling the stored statements again would change
views of 0.1.0 that use `DECIMAL` without a scale, and would revert any view whose text is outdated (D1).

**Regression.** The independent tester of this fix found that `PlanUpgrade` took an explicit widening `CAST` for an implicit one: a stored `AVG(COALESCE(CAST(b AS DECIMAL(38, 20)), 0))` went from 20 fraction digits to 6.
An implicit conversion takes its scale from another operand, so a call whose scale no unconverted operand has now keeps its conversions (`PlanUpgradeTest.explicitScaleIsKept`).
The plan does not say which of them was explicit, so an operand that overflowed that explicit type before the upgrade still does.
