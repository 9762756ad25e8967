# N360: two tables' models ended every worker

**Found.** By the independent tester of the workers, while checking N284.

**Showed.** Two UDFs each load 140 MiB, with a heap limit of 256 MiB. In a burst of 40 s, two worker slots took 78 launches, and the workers did 5 of the 48 s of work. All counts were right.

**Cause.** Every worker serves all tables, and ran out of heap at its first task of the second one. Its task then ran on a resident executor, but the router learned nothing for the next worker.

**Fix.** `WorkerAssignments` separates a table after such a failure. Each worker then belongs to one separated table or to all the others, by their demand, and is replaced if that shifts fourfold.
A separated table borrows no workers, whose models its router cannot know. A resident executor's full heap ends the separation, because the table's own UDF is then the cause.

**Rejected.** Separating all tables with UDFs from the start would cost every burst the lending of workers. If each table claimed the workers that it reaches first, a table with little input would take them all.

**Test.** `WorkerAssignmentsTest`. The same burst on real processes took 3 launches, and the workers did 12 of 46 s.

**Cost.** None until a worker runs out of heap beside a second table with UDFs. Each router learns by itself, and again every 10 minutes, which costs a few workers.
