# An unchanged SQL file reset totals after `spillway upgrade`

Found by an independent test of upgrades.

After level 2 was committed, `spillway sql --replace` with the same file restarted six of nine views. A new reader of such a view started from zero.

**Cause.** Level 2 compiles some queries to another aggregate, and every statement was compiled at the committed level.

**Fix.** `PlanLevels` recognizes a running state that only level 1 makes of its view's text. It compiles that view at level 1 while the state continues, also for a new `HAVING`, and likewise a reader that copies the state.

**Test.** `PlanReconciliationTest.viewOfLevel1KeepsItsStateUntilItsAggregateChanges`.

**Cost.** Such a view and its readers lack the planner's fixes until their aggregate changes. A script compiles each view with running state that it touches once more.
