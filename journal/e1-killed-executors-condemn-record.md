# E1: killed executors made a valid record a dead letter

**Found.** By the independent dataflow tester. About 20 kills of executors, each during a UDF call of 1 s, dead-lettered the record.

**Cause.** Six silent exits after a confirmed start counted as evidence, because the router could not tell a kill from `Runtime.halt`.

**Fix.** A silent exit is no evidence. The node reads the exit codes of its resident executors, and counts only those that a process causes itself. A resident
executor that loses its connection has an exit code of its own. A record with which a worker vanished runs on a resident executor next. The watchdog no longer
takes a starved thread for a deadlocked one.

**Test.** `PoisonTest.neverMarksARecordWhoseExecutorsAreKilledWhileTheyRunIt`, `WorkerProcessTest.theExitCodeShowsWhetherAResidentExecutorEndedItself`. On real
processes the record was counted after 51 kills.

**Cost.** A record whose UDF ends its executor in a way that looks like a kill stalls its view instead of becoming a dead letter; see N46. A crash signal such as `SIGABRT` counts even if another process sent it.
