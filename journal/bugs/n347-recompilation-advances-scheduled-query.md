# N347: an upgrade started a scheduled query before its effective time

**Found by** the independent operations tester. A replacement was scheduled under 0.4.0 together with a change of columns. After the upgrade, 51 windows had the new query too early.

**Cause.** The upgrade compiles the catalog's version again. `CatalogSwitch` took that for a new replacement, which [need not wait](n15-column-change-waits-for-dropped-views.md) for the columns. A replaced function did the same.

**Fix.** From entry version 8 on, a view with the statement of its scheduled version starts no earlier than that. If the running version has the same statement, a replaced function still applies at the next boundary.

**Test.** `CatalogSwitchTest.recompiledViewDoesNotAdvanceAScheduledQuery`, which failed before. In the tester's script, the first new window is the effective time.

**Cost.** A view with a scheduled query keeps a replaced function until then. Replacing the view itself ends that wait.
