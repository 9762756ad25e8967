# N286: one failed static initializer made every later record a dead letter

**Found.** By the independent core tester. A disk was full for 5 s while an executor warmed up, and all 277 later events became dead letters.

**Cause.** The JVM never repeats a class initialization, and each `NoClassDefFoundError` counted as the failure of its record.

**Fix.** `InitializerFailures` ends the executor without evidence if the failure came in a warm-up, has an `IOException` or `UnsatisfiedLinkError` among its causes, or is over 3 s old.
Other failures are defects of the UDF, such as a missing class, and stay dead letters.

**Rejected.** Evidence from three new executors takes only about 2 s, which a full disk outlasts, and a defective initializer would cost three executors per record. Waiting after every failure would stall a view for a defect in a rarely used class.

**Test.** `WorkerProcessTest.reportsAnInitializerWithAnInputOutputErrorAsAFailureOfThePlan` and `anotherFailedInitializerCausesDeadLettersUntilItsExecutorIsReplaced` failed before.

**Cost and limits.** A file or native library that is missing for good stalls the view until it is provided or the view is dropped. An initializer that hides its I/O error causes dead letters during the fault and for 3 s more.
