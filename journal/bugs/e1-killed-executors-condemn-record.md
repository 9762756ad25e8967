# E1: killed executors made a valid record a dead letter

**Found.** By the independent dataflow tester. About 20 kills of executors, each during a UDF call of 1 s, dead-lettered the record.

**Cause.** Six silent exits after a confirmed start counted as evidence, because the router could not tell a kill from `Runtime.halt`.

**Fix.** A silent exit is no evidence. The node reads the exit codes of its resident executors, and counts only those that a process causes itself. A resident
executor that loses its connection has an exit code of its own. A record with which a worker vanished runs on a resident executor next. The watchdog no longer
takes a starved thread for a deadlocked one.

**Test.** `PoisonTest.neverMarksARecordWhoseExecutorsAreKilledWhileTheyRunIt`, `WorkerProcessTest.theExitCodeShowsWhetherAResidentExecutorEndedItself`. On real
processes the record was counted after 51 kills.

**Cost.** A record whose UDF ends its executor in a way that looks like a kill stalls its view instead of becoming a dead letter; see N46.

## Crash signals from other processes

**Cause.** `SIGABRT`, `SIGSEGV`, `SIGBUS`, `SIGILL` and `SIGFPE` all end the JVM with code 134, whoever raises them, and that code was evidence. So was code 1 of a JVM whose own allocation failed on a host without memory.

**Fix.** `ExitSignals` handles `SIGABRT` and halts with 113. A native `abort()` still ends with 134, because the C library raises the signal again without the handler.
The JVM does not give up the other four, but its crash report says `(sent by kill)`. `CrashReport` lets an exit count only if the report describes a fault of the process itself, or if there is none although the JVM could have created it.
An empty or unreadable report is no evidence, so a full disk delays a dead letter and never causes one.

**Test.** `WorkerProcessTest.theExitCodeShowsWhetherAResidentExecutorEndedItself` failed for `SIGABRT`, `SIGSEGV` and `SIGBUS`. A real `abort()`, segmentation fault and `_exit` still count. `CrashReportTest` has the other reports.
On three real nodes, 15 `SIGABRT` or `SIGSEGV` made a valid record a dead letter before. It was then counted after 37 and 53 of them, and after bursts of these signals.

**Cost.** The handler needs `sun.misc.Signal`, and the report's wording is HotSpot's. With another wording, crashes stall their view instead of becoming dead letters.
