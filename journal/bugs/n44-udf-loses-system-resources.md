# N44: a UDF did not find its jar's resources

**Found by** the independent tester of the SQL and input fixes. After the fix of E3, `ClassLoader.getSystemResourceAsStream` returned null, so a function used its default rate.

**Cause.** The function's jars had left the class path.

**Fix.** Before a call, the executor makes the function's loader the system class loader. `java.system.class.loader` was rejected, because it names one loader for all functions.

**Test.** `WorkerProcessTest.loadsAMultiReleaseJarAsAPlainJvmDoes`.

**Cost and limits.** Executors open `java.lang` and set a private field of the JDK. A function's background thread sees the system class loader of the function that was called last.
