# N363: two versions of a large model stalled their views and made dead letters

What this entry leaves open was ended by [static pools and waiting views](../udf-isolation.md), which also replace its probes, separations and limits.

**Found.** By the independent core tester. A UDF with a model of 600 MB was replaced while a window of 30 s was open. Its views were 171 s late, and a valid record became a dead letter.

**Cause.** A table has one reserved executor, which loaded both versions. Its `OutOfMemoryError` counted against the current record. Twins: the models of two views, and of two tables on an executor that neither has reserved.

**Fix.** After such a failure `UdfSeparations` separates the table's scans, and gives each class and version a resident executor that has run nothing else. After a further one it does so for each method.
`WorkerAssignments` divides the workers in the same way. A record that fills a heap by itself still does so three times, and is marked.

**Rejected.** Ignoring the failures of a shared heap removes the dead letters but not the stall, and would never mark a real poison record there. Separating all versions in advance costs every replacement a process and a second decoding.

**Test.** `UdfSeparationsTest`. The tester's script counts all 1,920 events, with no refusal.

**Cost.** None until a resident executor runs out of heap. Then up to eight more JVMs on that node for 10 minutes, also if a poison record was the cause, and the table borrows no workers. Models that still do not fit cost an executor again after that time.

**Open.** Further sets of functions share their table's executor: `tenModelsThatFitOneAtATimeCostNoRecord`. Each of these processes holds about a full heap, so without a bound they would exhaust the host's memory and end the node.
