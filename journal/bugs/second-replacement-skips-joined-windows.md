# Two replacements within one step skipped a window of a join

Found by an independent review of the design.

One script added a join, and another corrected an alias before that took effect. A window with 108 events was skipped.

**Cause.** Each member looked up its own previous version. For the new side that was the scheduled one, so the old side got its old state back and the new side had none.

**Fix.** `StateContinuity` compares the whole view with one earlier version of it, and takes all starts from that one. It applies from feature level 2.

**Test.** `DerivedInputTest.secondReplacementWithinAStepRestartsBothSidesOfANewJoin`.

**Cost.** None.
