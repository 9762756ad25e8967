# N263: a slow expression after the aggregate delayed other tables

**Found by** the independent limits tester, as two leads. With `REGEXP(s, '(a?){500}b')` on 12 keys of 100 KB, or `RPAD(s, 1000000, 'x')` on 2,000 keys, the views of another table were 16 s late.
Before the aggregate, five such paddings delayed the table's plain view by 24 s.

**Cause.** All views shared a node's merge threads. A padding appended one copy at a time, 10 ms for a million, and did not count as an expensive call when scans were separated.

**Fix.** `ExpensiveCalls` names patterns and long paddings for both stages. A view with one after the aggregate is merged on a thread for such views, which reserves one result chunk at a time. Padding doubles its copies.

**After the fix.** Its tester kept sending input. The rows that waited for that thread filled the node's compute queue, which stopped the tasks of all tables for 38 s.
They now count as the state of their own table, so admission and the suspension of merges bound them. A search for a long or variable string, as in `POSITION` or `REPLACE`, counts as expensive too.

**Test.** `ExpensiveViewIT` and `ScanPlannerTest.lateScanSeparatesAnExpensiveView`.

**Cost and limits.** Those views use one thread per node instead of up to eight, and delay each other. The slow view itself is still late by the time of its searches, each of which has a limit.

**Not built.** A pool of such threads only moves the delay: a view is known to be slow only once it occupies a thread, and windows that are queued there cannot move, because their tables belong to that thread.
A thread per view also needs a result reservation per view, which would let a few slow views hold the limit of all tables.
