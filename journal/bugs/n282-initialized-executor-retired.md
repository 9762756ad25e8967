# N282: a UDF's static initializer ran again every 22 s

**Found.** By the independent core tester, in the unreleased reservations of M10. With an initializer of 12 s the view never caught up.

**Cause.** The initializer makes its plan slow, so that plan's group keeps the executor and the table's other group gets a new one. 10 s later the slow group disappeared, and the router retired the only initialized executor.

**Fix.** An executor that has finished a slow UDF call is not retired while that table has UDFs. So each initializer runs at most once in each of a bounded number of processes.

**Test.** `SlowPlanTest.keepsTheExecutorThatHasInitializedAUdfUntilItsTableHasNone` failed before. In the tester's script the initializer ran three times, and the delay stayed within 1 s from 35 s on.

**Cost.** A table whose UDF has been slow once can keep a second executor.
