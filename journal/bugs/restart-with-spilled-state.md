# An updating view with spilled state could not keep up after a restart

**Found by** an independent test of the limits. `SELECT DISTINCT` with 8 million keys took 3 s for each step of 200 events after a restart, and was on time before it.

**Cause.** While a replica loaded a merged segment, its time was that segment's start. For that step every group counts as changed, so none could become cold, and whole shards were evicted. Each later step merged them all again.

**Fix.** `RunningState.skipWindowsBefore` tells the state the first step that it must finish, and a spill classifies the groups for that step. The view is on time again as soon as it has loaded.

**Test.** `LongWindowTest.updatingViewLoadsItsPastAsColdGroups`.

**Cost.** None.
