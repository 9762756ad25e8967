# A restore and then a new step stopped a view for good

Found by an independent review of the design.

A `CUMULATE` by event time got a longer step before its watermark had reached the time of a restore. It published nothing after that time, and its table refused input.

**Cause.** The restore had stored a restart at a boundary of the old step, which now lay inside a pane.

**Fix.** From feature level 2, each entry rounds the pending restarts of a view by event time up to the steps that contain them. So it also covers a start that moves later, and a restart that 0.7.0 has stored.

**Test.** `EventTimeStartTest.restartOfARestoreMovesToABoundaryOfTheNextStep`.

**Cost.** None.
