# N285: CPU starvation made a valid record a dead letter

**Found.** By the independent core tester. A call with 1.5 s of CPU time in `Deflater`, or on a second thread, shared a core with seven busy processes.

**Cause.** The watchdog counts a whole interval while the task thread is in native code or waits, because a blocked call uses no CPU time. A starved one looks the same to the JVM.

**Fix.** `RunQueueDelay` reads each thread's time on the kernel's run queue. The watchdog subtracts the longest from those intervals. A sleeping or spinning call still reaches its timeout.

**Rejected.** Counting the process's CPU time whenever it has any would let a timer thread hide a blocked call.

The first version never detected a hang in 16 busy threads on one core, as the tester of this change found: they delay each other. The call now counts with at least the process's CPU time divided by its cores.

**Test.** `WorkerProcessTest.doesNotBlameARecordForAThreadThatWaitsForACore` and `reportsAHangInMoreThreadsThanCores`.

**Cost and limits.** A call that lasts over 100 ms costs a read of one small file per thread every 100 ms. A busy hang on a loaded host is reported later. Without `/proc/self/task/*/schedstat`,
or if the call waits for another process or for many threads in turn, the wait still counts: `doesNotBlameARecordForAChildProcessThatWaitsForACore` is expected to fail. A tester saw it once with a pool of eight threads.
