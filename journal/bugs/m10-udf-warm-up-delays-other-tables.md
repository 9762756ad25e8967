# M10: a UDF's warm-up delayed other tables

What this entry leaves open was ended by [static pools and waiting views](../udf-isolation.md), which also replace its probes, separations and limits.

**Found.** By the independent dataflow tester. A UDF that loops over its argument delayed another table by 8 to 44 s, with no input of its own. A related lead
said that a static initializer of 8 to 10 s dead-letters valid records.

**Cause.** All resident executors warmed up at once with synthetic arguments, under a timeout of 10 s that was meant for static initializers. Without a warm-up,
an initializer ran under a record's timeout of at most 8 s.

**Fix.** Resident executors do not warm up a plan with a UDF if there is another table. Any other warm-up call times out after 1 s. Up to 60 s in static
initializers do not count against any timeout.

**Test.** `SlowPlanTest.residentExecutorsCallNoUdfWithSyntheticArgumentsBesideAnotherTable`, `WorkerProcessTest.doesNotBlameARecordForASlowStaticInitializer`.

On real processes the other table was then at most 0.7 s late.

**Cost.** With several tables, a UDF's first real tasks run cold.

**Other options and limits.** The first version skipped the warm-up only while another table had input. A table with one event a second often has none, and was
still delayed by 7.3 s on busy cores.

## A hang in a real task or dry run

**Found.** By the same tester, for dry runs. In virtual time, a hang just before a window's end delayed another table by 590 ms.

**Cause.** The spare resident executor started only after a call had been reported as slow. By then the plan's tasks and their copies held all the others.

**Fix.** The spare runs whenever a plan calls a UDF and there is another table. One table's UDF tasks occupy at most the configured number of resident executors,
so one remains. The limit is per table, because an executor that is reserved for plans without UDFs would not help a second table that has one.

**Test.** `SlowPlanTest.aHangingUdfLeavesAResidentExecutorToOtherTables`. The fake executor of the warm-up test above now fails only in the warm-up of a plan
with a UDF, because the spare rightly warms up the other plan.

On one real node with busy cores, in one run each, the other table's worst delay after the hang fell from 467 to 189 ms. With a UDF of its own it was 256 ms.

**Cost.** One more JVM on each node of such a cluster.

## A hang before the spare has started, or in two tables

**Cause.** The limit counted executors that did not exist yet, and applied to each table alone, so two tables could take all of them.

**Fix.** `ResidentReservations` replaces that limit and the one for slow plans. Each group of plans keeps one resident executor, and may share only those that no group needs. A new group, or one whose
executor has ended, waits for a start itself. When a group disappears, the router retires an executor that is not reserved; killing the newest, as the first version did, could hit a healthy table.

**Test.** `SlowPlanTest.aUdfThatHangsAsSoonAsItIsDeployedDelaysNoOtherTable`, `hangingUdfsOfSeveralTablesDelayNoOtherTable` and `eachOfEightTablesWithUdfsHasAnExecutor`.

**Cost.** One JVM per node for each table with UDFs. Beside other tables, a table's first UDF waits for that JVM's start.

**Open.** To bound the memory, more than eight tables with UDFs share groups: `eachOfNineTablesWithUdfsHasAnExecutor`. Views without UDFs are isolated from any number of them.
A call cannot be interrupted, so any table that shares a process can be delayed. One process for each of up to 1,000 tables would exhaust the host's memory, which is worse.
