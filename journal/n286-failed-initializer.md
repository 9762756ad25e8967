# N286: one failed static initializer made every later record a dead letter

**Found.** By the independent core tester. A disk was full for 5 s while an executor warmed up, and all 277 later events became dead letters.

**Cause.** The JVM never repeats a class initialization, and each `NoClassDefFoundError` counted as the failure of its record.

**Fix.** `InitializerFailures` ends the executor without evidence if the failure came in a warm-up, names an exhausted resource of the host, or has lasted 60 s without a successful call of that function.
Other failures are defects of the UDF, such as a missing class or file, and stay dead letters. An `OutOfMemoryError` that a UDF wraps in another exception now counts as one that it throws.

**Failed attempt.** The first version waited after every `IOException` and `UnsatisfiedLinkError`, and replaced the executor 3 s after any other failure. The tester of this change showed that one record with a missing file
then stalled its table, and that a defect in a rarely used class reloaded a model of 10 s for ever.

The second version never tried again once the function had returned, even only in the warm-up, as the next tester found. Now only a success since the previous failure restarts the 60 s, for each function.

**Rejected.** Evidence from three new executors takes only about 2 s, which a full disk outlasts, and a defective initializer would cost three executors per record.

**Test.** `WorkerProcessTest.reportsAnInitializerWithAFullDiskAsAFailureOfThePlan`, `initializerWithAMissingFileCausesADeadLetter` and `InitializerFailuresTest`.

**Cost and limits.** The host's errors are recognized by their English text. Another transient failure in a task causes dead letters for 60 s, or, in a class that only some calls use, until the executor ends.
