# N201: a starting node stayed unready while the catalog kept changing

**Found by** an independent tester. A restarted node reported "the merge is warming up" for 65 s, until the SQL scripts stopped.

**Cause.** The start waited until no plan was warming up, and each change of the catalog added one.

**Fix.** It waits only for the plans that are deployed when it begins to wait.

**Test.** `WarmUpTest.laterPlansDoNotDelayTheFinishCondition`, which also shows that the previous condition does not hold.

**Cost.** None. Later plans warm up in the background, as on every other node.
