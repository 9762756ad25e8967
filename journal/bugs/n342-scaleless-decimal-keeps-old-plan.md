# N342: a view of 0.1.0 with a DECIMAL without a scale kept a wrong logarithm

**Found by** a check of the limit that [N261](n261-upgraded-plan-differs.md) left. On real nodes, 29 upgraded expressions with such a cast were compared with new views.
Their decimal results were right, for 0.1.0 with `DECIMAL(10, 0)` and for 0.2.0 with the same text. But `FLOOR(LOG(10, 1000))` in the same view of 0.1.0 stayed 2.

**Cause.** The text compiles to other types today, or not at all for `DECIMAL(p)`, so `PlanRefresh` kept the whole stored plan.

**Fix.** It also compiles the text with the scale of 0 written out, and takes the first plan that matches the stored one. The stored text stays. The refresh runs once more on clusters of 0.5.0.

**Test.** `PlanUpgradeTest.decimalWithoutAScaleKeepsItsMeaningInACorrectedPlan`, which failed before for the two forms of 0.1.0. All 29 views now equal new ones.

**Cost.** The first start after an upgrade from 0.5.0 loads the planner.

**After the fix.** Its tester found that a literal such as `'Dec'` got a scale too, so that no plan matched. Literals, quoted names and comments are now skipped, and the test has all three. A second tester found that `//` starts a comment too.
