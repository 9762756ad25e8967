# E3: a UDF ran other classes than were deployed

**Found by** two independent testers, of dataflow and of leads. Log4j failed for every record, a window mixed two implementations under `launcher.command`, and a deployed RE2/J 1.7 was shadowed by ours.

**Cause.** A launcher's executors turned multi-release jars off, and `spillway worker` did not. All put their own libraries before the function's jars.

**Fix.** Every executor loads a function in a class loader that has only its jars and the JDK, with multi-release jars on.

**Test.** `WorkerProcessTest.loadsAMultiReleaseJarAsAPlainJvmDoes` and `UdfLoadingTest.functionSeesNoLibraryOfTheExecutor`.

**Cost.** Together with E2, a worker asks for work after 213, 204 and 188 ms instead of 177, 158 and 172 (`WorkerStartUpBenchmark`, `fraud`, two cores, alternating medians of five starts on a busy machine).

**Wrong guess.** The first version took 394 to 415 ms. We blamed the UDF's classes leaving the class path, but the class loading log showed zstd-jni: its Java 22 classes link foreign functions.
`ZstdBaseClasses` now puts its JNI classes first.
