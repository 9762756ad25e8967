# An exit's shutdown hooks made valid events dead letters

Found by an independent test of the workers, with two scripts. A UDF's shutdown hook closed its thread pool, and then took 200 or 500 ms. One event that called `System.exit` cost the other workers of its process 46 to 546 valid events.
Two exits from a thread of an initializer cost a resident executor 1,400 to 2,200 (`background-exit-dead-letters-valid-events`).

The task threads kept running beside the hooks, and sent their results. Now an executor tests whether the JVM's shutdown has begun after each task with UDFs, and then reports a failure of its state instead of a result, which is no evidence against a record.
That also covers a function that returns a fallback value. A flag that our own hook sets would race with the others, so the test is `Runtime.removeShutdownHook`, which throws from before the first hook.

Test: `WorkerProcessTest.sendsNoResultWhileShutdownHooksRun`. The cost is one lock per task.
