# N362: replacing a UDF with a JNI library made valid records dead letters

What this entry leaves open was ended by [static pools and waiting views](../udf-isolation.md), which also replace its probes, separations and limits.

**Found.** By the independent core tester. After `CREATE OR REPLACE FUNCTION` with a new jar, 140 of 875 events were dead letters. If a second function kept the old jar, all later ones were.

**Cause.** Each set of jars has its own class loader, and the JVM binds a library's path to one loader. The second version's initializer failed with `UnsatisfiedLinkError`.

**Fix.** If the executor has run other jars, it ends with a report of the conflict instead of a dead letter. `UdfSeparations` then gives each version its own executors, as for a [full heap](n363-models-exceed-resident-heap.md).

**Failed attempt.** The first fix let the second loader load a temporary copy of the file. The tester of that change showed that the copy shares C++ singletons and linked libraries with the original,
so the new version's initializer changed the old version's results: a sum of 365,095 instead of 460, without any dead letter. Only separate processes isolate native state.

**Test.** `WorkerProcessTest.secondVersionThatLoadsANativeLibraryEndsTheExecutor` and `UdfSeparationsTest.conflictingVersionsGetTheirOwnExecutors`. Both testers' scripts count every event with the right version, on one and three nodes.

**Cost.** Such a replacement costs a few executors.

**Follow-ups.** The tester of this fix found two gaps. A UDF that catches the failed load fails at its native method instead, so any `UnsatisfiedLinkError` now counts as a conflict. A really missing symbol becomes a dead letter in the separated executor.
A dry run has all views in one plan, and ended two executors a second without an answer. It now ends at the first conflict with the batch's worst case, so the batch is refused as too large:
`BatchSizerTest.libraryConflictEndsADryRunWithTheWorstCase`.

**Open.** One view's expressions run in one process. If they call both versions, the second one's calls stay dead letters: `viewWithTwoVersionsOfANativeLibraryCountsItsRecords`.
