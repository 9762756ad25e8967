# Many sliding views exhausted the heap when they packed their steps

**Found by** an independent test of the limits. 100 `HOP` views at 500 events/s ended a node after 78 s, and again at each restart.

**Cause.** A packing compaction holds its whole input, up to 8 MiB per key group. Nothing counted that, and views that were created together pack together.

**Fix.** `CompactionTask` reserves its input in `NodeMemory.packBudget` before it reads, until its last chunk is encoded.

**Test.** `StoredDataMemoryIT.manySlidingViewsPackTheirStepsTogether`.

**Cost.** Those compactions run a few at a time. No step waits for them.
