# Replacing a function skipped or mixed the windows of a derived view by event time

Found by an independent test of stateful queries, and an independent review of the design.

A join published skipped windows without rows (also `replaced-function-skips-joined-windows`). A window over an aggregation summed both versions of a fee (`replaced-function-mixed-in-window`).

**Cause.** By event time only the scan that called the function switched, at a time of its own. The join took the different starts for lost input, and an outer window spanned the switch.

**Fix.** `EventTimeSwitch` switches all members at one boundary, and `ProvisionalStart` confirms or moves that start for all of them. It applies from feature level 2. See [changes of definitions](../changes-of-definitions.md).

**Test.** `ScriptSequenceTest`.

**Cost.** An unchanged scan also has a second collector until the switch.
