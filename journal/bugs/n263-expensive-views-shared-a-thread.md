# N263: views with an expensive call after the aggregate delayed each other

**Cause.** They shared one thread and one result reservation on each node; see the [earlier fix](n263-expensive-result-delays-other-tables.md).

**Fix.** Each has its own thread, which ends when it is idle. The objection to that was that a few slow views would hold the node's whole limit of result chunks.
They now reserve nothing, and encode one chunk at a time, which counts once it exists.

**Test.** `ExpensiveViewIT.slowPatternDoesNotDelayAnotherViewWithAPattern`, which was expected to fail.

**Cost.** Several slow views can use several cores of a node, where they used one. Each can exceed the limit of pending results by one chunk.
