# N283: a slow static initializer stalled all views of a single table

**Found.** By the independent core tester. With an initializer of 20 s, a plain count published nothing for 97 s, and then again.

**Cause.** The initializer ran in the warm-up. The watchdog allowed 60 s, but the router ends a silent executor after 12 s. That had to happen three times for each plan, and each separation of the scans registers new plans.

**Fix.** A warm-up gives initializers 1 s and then reports a failure, which turns it off for all UDF plans of that table. The first task runs the initializer, with progress reports.
After that change the plain view still waited 22 s once, because it shared a group with the separated UDF plan. It now has its own while any plan is slow.

**Rejected.** Progress reports during the warm-up would keep the executor, but every resident executor loads every plan, so all views would wait.

**Test.** `WorkerProcessTest.reportsASlowStaticInitializerAsAFailureOfTheWarmUp`, `SlowPlanTest.failedWarmUpIsNotRepeatedForOtherPlansOfItsTable` and `hangsOfTwoPlansDelayNoViewWithoutUdfsOfTheOnlyTable`.

**Cost.** An initializer of 2 to 12 s no longer finishes before the first input, so that view's first window waits for it, and its table can refuse input meanwhile (2 of 860 requests in one run).
