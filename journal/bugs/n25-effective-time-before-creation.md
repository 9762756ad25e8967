# N25: the effective time of a new table preceded its creation

**Found by** the independent history checker, in runs for H11. A table was dropped and created within one second. Events of the dropped table had arrival times after the new view's `effective_time`, and so seemed to be missing from it.

**Cause.** `effective_time` was the start of the view's first window, which for a new table is the window that contains the commit.

**Fix.** For a script that creates a table it is at least the time of the commit. A later reading of the clock would not do, because events could arrive between the two.

**Test.** `LiveDdlIT`, in `checkTableLifecycle`.
