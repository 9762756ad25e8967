# A window that started late had two values of window_start

Found by an independent test of the SQL planner and engine.

In a `CUMULATE` view that was created during the day, `MIN(window_start) = window_start` was false.

**Cause.** Before the aggregate, the planner replaced the bound with a `FLOOR` of the event's time, which does not know when the state began.

**Fix.** It is now the greater of that and the variable `STATE_START`. The sequencer binds that variable in the plan of each slice, so every executor uses the same value, and stored plans stay equal to those of their text.
A literal in the stored plan would have kept readers from copying the state. A value in each task would have changed the task's format, and views with different starts could have shared their keys.

**Test.** `StateStartBinderTest`, and `LateWindowStartIT` for both kinds of time, a reader and a second aggregation.

**Cost.** Feature level 2, and a replacement of such a view begins its state again. Events that were aggregated before a skip keep the earlier value, because their input is not computed again.
