# N280: SIGTERM made a valid record a dead letter

**Found.** By the developer of the workers, while reading for twins of E1, and by the independent core tester: 6,736 of 44,550 valid events became dead letters.

**Cause.** `SIGTERM` runs the shutdown hooks while the task thread continues. A library's hook closes a resource, the current UDF call throws, and the executor returns that record as a dead letter.
A launcher stops every worker of a `launcher.command` in this way.

**Fix.** `ExitSignals` halts at `SIGTERM`, `SIGINT` and `SIGHUP` without any hook. It is installed with the first plan that calls a UDF, or before the first suspected record.

**Test.** `WorkerProcessTest.terminationSignalRunsNoShutdownHookThatFailsTheCurrentCall` failed before.

**Cost.** One generated class per executor with UDFs, on a background thread. A UDF's `deleteOnExit` has no effect after a signal, as after the usual `SIGKILL`.
