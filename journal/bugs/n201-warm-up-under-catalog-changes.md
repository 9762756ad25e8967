# N201: a starting node stayed unready while the catalog kept changing

**Found by** an independent tester. A restarted node reported "the merge is warming up" for 65 s, until the SQL scripts stopped.

**Cause.** The start waited until no plan was warming up, and each change of the catalog added one.

**Fix.** It waits only for the plans that are deployed when it begins to wait.

The step before it had a twin, which showed on real processes at 12 scripts/s without input: the resident executor's long idle warm-ups fell behind the new plans.
A plan that arrives while others are loading now gets the short warm-up.

**Tests.** `PlanLoadingTest`, and `WarmUpTest.laterPlansDoNotDelayTheFinishCondition`, which also shows that the previous condition does not hold.

**Cost.** None. Later plans warm up in the background, as on every other node.
