# N362: replacing a UDF with a JNI library made valid records dead letters

**Found.** By the independent core tester. After `CREATE OR REPLACE FUNCTION` with a new jar, 140 of 875 events were dead letters. If a second function kept the old jar, all later ones were.

**Cause.** Each set of jars has its own class loader, and the JVM binds a library's path to one loader. The second version's initializer failed with `UnsatisfiedLinkError`.

**Fix.** `NativeLibraryCopies` replaces the JDK's map of each loader's libraries. If another loader has the requested path, it loads a temporary copy of the file. It acts only where the JDK would throw.

**Rejected.** `ClassLoader.findLibrary` does not see `System.load`. Rewriting those calls would change every class that has one. Sharing the library's handle would let the second `JNI_OnLoad` overwrite the first version's cached classes.

**Test.** `WorkerProcessTest.twoVersionsOfAFunctionLoadTheSameNativeLibrary`. The tester's script counts all events, also with the second function.

**Cost.** It depends on two private fields of JDK 25, and on one more `--add-opens`. Without them an executor logs that and behaves as before. Libraries that the copy depends on stay shared.
