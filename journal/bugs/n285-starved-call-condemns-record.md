# N285: CPU starvation made a valid record a dead letter

**Found.** By the independent core tester. A call with 1.5 s of CPU time in `Deflater`, or on a second thread, shared a core with seven busy processes.

**Cause.** The watchdog counts a whole interval while the task thread is in native code or waits, because a blocked call uses no CPU time. A starved one looks the same to the JVM.

**First fix (0.5.0).** `RunQueueDelay` reads each thread's time on the kernel's run queue. The watchdog subtracts the longest from those intervals. A sleeping or spinning call still reaches its timeout.

**Rejected.** Counting the process's CPU time whenever it has any would let a timer thread hide a blocked call.

The first version never detected a hang in 16 busy threads on one core, as the tester of this change found: they delay each other. The call now counts with at least the process's CPU time divided by its cores.

## Child processes and threads in turn

**Found.** By the tester of that change: 120 steps on a pool of eight threads became a dead letter. The longest delay of one thread is an eighth of the wait, and children were not read at all.

**Fix.** `ProcessTreeSample` reads the state of every thread of the executor and its descendants. An interval counts as blocked only if none of them is runnable or waits for the disk, less the sum of their run-queue delays.
Otherwise it counts with the tree's CPU time, divided among the threads that can run in parallel. The state also shows threads and processes that live for less than one interval, and the CPU time includes those that have ended.

**Wrong guess.** That the JVM is idle during a blocked call. The sampling code makes the JIT compiler run, which tripled the time to a report on a loaded host. Compiler threads are now left out.
A second version passed these tests but failed the tester's script: in 63 s of starvation, the sampling's own CPU time and 6 s of the call's exceeded the timeout. The CPU time of the sampler and the compilers is now subtracted.

The tester of this change then showed that 64 polling threads, or a loop of synchronous writes, hid a hang for minutes: some thread was nearly always runnable or waiting for the disk.
A thread that has run in the interval, and averages under 0.5 ms per run, no longer keeps the interval from counting, and only the longest delay of such threads is subtracted, as in 0.5.0. `ProcessTreeSampleTest` shows both.
With the tester's script on a loaded host, the first hang was marked in both views within 77 s. The second took 88 s, and once only one view had it after 105 s.

**Test.** `WorkerProcessTest.doesNotBlameARecordForTheWaitForACore` has one thread, 16 threads, a pool, a child and many short children. `reportsUserCodeThatEndsIt` and `reportsAHangInMoreThreadsThanCores` have the corresponding hangs.
On one core with three busy processes, the tester's record is a dead letter in 0.5.0 and is counted now.

**Cost.** A call that waits over 100 ms costs a read of three small files per thread every 100 ms. A hang on a loaded host is reported later, and a call that waits for a dead disk waits until it returns.

**Limit, with proof.** A call that waits on a socket for a process outside the tree shows the executor the same state whether that peer is starved or will never answer. A timeout must end the second, so it also ends the first.
That wait is the UDF's own. Without `/proc`, every wait counts.
