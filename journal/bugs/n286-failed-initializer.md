# N286: one failed static initializer made every later record a dead letter

What this entry leaves open was ended by [static pools and waiting views](../udf-isolation.md), which also replace its probes, separations and limits.

**Found.** By the independent core tester. A disk was full for 5 s while an executor warmed up, and all 277 later events became dead letters.

**Cause.** The JVM never repeats a class initialization, and each `NoClassDefFoundError` counted as the failure of its record.

**Fix.** `InitializerFailures` ends the executor without evidence if the failure came in a warm-up, names an exhausted resource of the host, or has lasted 60 s without a successful call of that function.
Other failures are defects of the UDF, such as a missing class or file, and stay dead letters. An `OutOfMemoryError` that a UDF wraps in another exception now counts as one that it throws.

**Failed attempt.** The first version waited after every `IOException` and `UnsatisfiedLinkError`, and replaced the executor 3 s after any other failure. The tester of this change showed that one record with a missing file
then stalled its table, and that a defect in a rarely used class reloaded a model of 10 s for ever.

The second version never tried again once the function had returned, even only in the warm-up, as the next tester found. Now only a success since the previous failure restarts the 60 s, for each function.

**Rejected.** Evidence from three new executors takes only about 2 s, which a full disk outlasts, and a defective initializer would cost three executors per record.

**Test.** `WorkerProcessTest.reportsAnInitializerWithAFullDiskAsAFailureOfThePlan`, `initializerWithAMissingFileCausesADeadLetter` and `InitializerFailuresTest`.

The host's errors are recognized by their English text.

## A cause that has ended

**Found.** By the testers of that change. Any other transient failure caused dead letters for 60 s, or, in a class that only some calls use, until the executor ended.

**Cause.** The executor could learn that the cause had ended only by ending itself, which a lasting defect must not cause often.

**Fix.** `FailedClass` finds that out without ending the executor. At each failing call it checks whether a missing file that the first failure named exists now. For any other cause, `InitializerProbe` initializes the class in a temporary JVM.
Only a success ends the executor, and its task then runs again without evidence against any record. A class that no probe has seen failing might fail only inside executors, so that case ends one executor per host and minute.

The independent reviewer found that a warm-up's successful calls restarted the 60 s, and that a real success in another view did not. `ExecutorUdfLoader` now notes real successes by function:
`UdfLoadingTest.onlyASuccessOnRealInputPostponesTheRetryOfAnInitializer`.

**Rejected.** A probe in a second class loader takes milliseconds, but cannot load a native library again, doubles the models in the heap, and leaks whatever the initializer registers or starts.
Restarts with a backoff reload all models for a lasting defect, and need state across executors.

**Test.** `WorkerProcessTest.failedInitializerCausesDeadLettersOnlyUntilItsCauseEnds` and `FailedClassTest`.

**Cost.** While a class stays broken and records reach it, a JVM starts up to once a minute, more often in the first ten, and delays one task by up to 1 s. It has an executor's heap limit, and is the kernel's first choice if memory runs out.

**Open.** Records between the end of the cause and the next probe: `causeThatEndsBetweenTwoProbesCostsNoRecord`. To close that gap, each failing task would have to run the initializer again or wait for a probe.
A lasting defect looks the same, so one such record in each task would limit its table to a few tasks per second, and stall it if the initializer is slow. The first attempt above did that, and was worse than the bug.
A record whose own call runs the failing initializer is a dead letter like any whose UDF throws, unless the first probe succeeds.
