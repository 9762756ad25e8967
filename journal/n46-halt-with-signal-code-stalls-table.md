# N46: a UDF that halted with a signal's exit code stalled its table

**Found by** the independent tester of the dataflow fixes. After the fix of E1, a record whose UDF called `Runtime.halt(130)` never became a dead letter.

**Cause.** Java reports the same exit code for `halt(130)` and for `SIGINT`, and a signal is no evidence.

**Fix.** A resident executor exits with 113 after `SIGHUP`, `SIGINT` or `SIGTERM`, so 129, 130 and 143 are evidence.

**Test.** `WorkerProcessTest.theExitCodeShowsWhetherAResidentExecutorEndedItself`.

**Cost and limits.** The bug is open for 113, the codes of other signals, and the kernel's OOM killer: `recordThatCausesTheExitCodeOfAKillIsBlamed` is expected to fail. Counting 137 would bring E1 back.
A parent that reads the wait status could tell a halt from a signal. An OOM kill needs a measurement of the memory that one call takes.
