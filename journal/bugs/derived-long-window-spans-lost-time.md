# A long window over a view by event time spans a restore

**Found by** an independent test of the operator's tools. After a restore, a `CUMULATE` over `window_time` kept its start at midnight, and counted 1,580 of the 2,020 events between its bounds. Joined with a scan, which did restart, it made the join skip windows.

**Cause.** The restart went to each output with `EventSteps`, which a derived view lacks.

**Fix.** It goes to every output that is not by arrival time, with one time for all. Until then, their windows are [marked](../incomplete-windows.md).

**Test.** `OperationMatrixIT`, after a restore and after a forced recovery.

**Cost.** Feature level 2.
