# M10: a UDF's warm-up delayed other tables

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
still delayed by 7.3 s on busy cores. Real tasks and dry runs of a hanging UDF can still occupy all resident executors until the spare one has started.
