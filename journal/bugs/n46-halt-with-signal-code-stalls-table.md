# N46: a UDF that halted with a signal's exit code stalled its table

What this entry leaves open was ended by [static pools and waiting views](../udf-isolation.md), which also replace its probes, separations and limits.

**Found by** the independent tester of the dataflow fixes. After the fix of E1, a record whose UDF called `Runtime.halt(130)` never became a dead letter.

**Cause.** Java reports the same exit code for `halt(130)` and for `SIGINT`, and a signal is no evidence.

**Fix.** A resident executor exits with 113 after `SIGHUP`, `SIGINT` or `SIGTERM`, so 129, 130 and 143 are evidence.

**Test.** `WorkerProcessTest.theExitCodeShowsWhetherAResidentExecutorEndedItself`.

## Other exit codes, and the OOM killer

Release 0.3.0 still stalled for 113, the codes of other signals, and the kernel's OOM killer. Counting 137 would bring E1 back.

**Fix.** The executor reports the cause before it ends. While it runs one suspected record, `SuspectMonitor` holds `Shutdown.haltLock`, which every exit of the JVM takes. If the task thread, or a thread
that this evaluation started, waits for that lock, the UDF has called `halt`. A kill is still no evidence.

Reading found a twin: an executor that halted for a damaged jar had exit code 1, which counted against the record. It now has 113.

**Test.** `WorkerProcessTest.reportsAHaltWithTheExitCodeOfAKill`.

**Rejected.** A fixed bound on a call's memory would dead-letter the record that lazily loads a large model on a host that can hold it. Counting a kill that follows large growth would blame a valid record for
someone else's kill. Java does not expose a child's wait status.

A first version also reported a call that had taken 256 MiB and left less than an eighth of that to the host. It was removed before its release: see [N281](n281-memory-pressure-condemns-record.md).

**Cost and limits.** One thread per suspected record, and nothing for other tasks. The lock is a private field of the JDK; without it, only exit codes count.
The stall remains for these exit codes from native code or an older thread, for the OOM killer, and for a signal that a UDF has sent to its own process: `recordThatKillsItsExecutorIsBlamed` is expected to fail.
For `SIGKILL` no sound fix exists. It has no handler, the parent's wait status names no sender, and a `kill` that the UDF runs is the same system call as an operator's. Any rule that counts it brings E1 back, and a stall loses nothing.
