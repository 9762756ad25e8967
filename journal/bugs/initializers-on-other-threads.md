# Static initializers that the task's stack does not show

**Found by** an independent test with 14 kinds of UDF failure. Three of them made every valid record a dead letter, because only one stack trace was searched for `<clinit>`.

| Failure | Now |
|---|---|
| A call waits for a `CompletableFuture`, whose thread runs an initializer of 12 s | The stacks of all threads are searched for an initializer of a UDF class |
| A thread that an initializer has started calls `System.exit` | An `InheritableThreadLocal` notes that an initializer has created a thread. An exit on any thread but the task's is then no evidence |
| An initializer overflows the stack, so that its frame is beyond the trace's 1,024 | The call is repeated once, and meets a `NoClassDefFoundError` |

`SuspectMonitor` also read the running evaluation before it listed the threads, and so could miss a halt at the very start of one.

**Tests.** `WorkerProcessTest.reportsWhetherItsStateHasFailedARecord` and `doesNotBlameARecordForASlowStaticInitializer`.

**Cost.** If an initializer has started a pool, a record that exits the JVM on another thread makes its view wait until it is skipped.
