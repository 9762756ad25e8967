# N24: the interrupt status of one UDF call failed the next

**Found by** the independent SQL tester. A UDF called `Thread.currentThread().interrupt()` in a catch block. The next interruptible call in that executor, for another table, threw, and its valid record became a dead letter.

**Cause.** Calls share the executor's thread, and nothing cleared its status.

**Fix.** `ExecutorUdfLoader` clears it after every call. A first version did so in the engine, which may use no thread. The executor itself never interrupts that thread.

**Test.** `UdfLoadingTest.interruptStatusEndsWithItsCall` fails if the status is not cleared. It does not reach the engine, so `DeadLetterTest.loaderFinishesCallsThatReturnAndCallsThatThrow` was added, which fails without the call of the loader.
