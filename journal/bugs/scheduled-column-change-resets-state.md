# A script discarded running state while a change of columns was scheduled

Found by an independent test of stateful queries.

After a table had been reordered, and before that took effect, a new `HAVING` or a second reordering restarted all totals and long windows of the table.

**Cause.** The sequencer did not know for which columns the running version had been compiled, and assumed another aggregate.

**Fix.** `StateContinuity` takes the columns that a slice at that time would use. It applies from feature level 2. See [changes of definitions](../changes-of-definitions.md).

**Test.** `ScriptSequenceTest`.

**Cost.** None.
