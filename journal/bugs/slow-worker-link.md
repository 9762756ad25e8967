# Workers behind a slow link counted as full capacity

Found by an independent test of the core. With a round trip of 250 ms to one of two hosts, windows were 3 s late and falling behind, although the other launcher had free slots.

A worker's speed came only from the times that it reports, and all workers shared one round trip. A worker whose last eight round trips exceeded 80 ms, and four times the shortest of any worker, is now replaced like [one that lacks a table](dead-launchers-workers-stall-joins.md).
The comparison with the others keeps a node that lacks CPU time from replacing all its workers. So if all hosts are that far away, none is replaced.

A first version compared with a fixed 20 ms. It failed the script once, on saturated cores; the relative one passed on less busy ones.

Test: `IncapableWorkerTest.anotherHostReplacesOneWithASlowLink`.
