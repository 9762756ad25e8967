# N303: wide sums took 15 times their reserved memory

**Found by** the independent tester of limits. With 20 sums of a default `DECIMAL` and a top-k per key, two requests of 200,000 keys ended a node of 768 MiB, and the window was not published.

**Cause.** Admission reserves the size of an empty group, 9 bytes per sum. A sum that exceeds a long added a map entry of 128 bytes, and at scale 18 that starts at 9.23.

**Fix.** If one value can exceed a long, each group has a fixed slot of 24 bytes for the overflow, so an empty group is as large as a full one. No format changes.
Reserving 137 bytes instead would have refused ordinary batches whose sums are small.

**Test.** `ExactSumAccumulatorTest` failed before. The tester's two requests now get 413. Twelve requests of 40,000 keys were all published, with 36 MB in temporary files.

**Cost.** 24 bytes per group for each such sum.

**What remains.** Two `BIGINT` values near 2^63 still create a map entry. That follows from the code, and was not run on a real node. Slots for these would enlarge the groups of most ordinary views, for input that is rare, so an expected-to-fail test shows it.

**Later.** [Measured memory](../measured-memory.md) replaced reservations and dry runs, and spills top-k rows and dead letters too.
