# M5: many or large views exhausted the heap without input

**Found by** the independent limits and dataflow testers, with 600 small views or 21 large ones.

**Cause.** Each catalog version started a warm-up of all views of a table, and none was cancelled. Each expression node had a vector of 512 values, and an executor kept every plan compiled.

**Fix.** A warm-up takes views of up to 1,000 nodes, sizes its input by their state, and ends when its plan is replaced. Two run at a time.
The vectors of a plan hold two million values in all, and an executor keeps 192 MiB of compiled plans. Both clusters that 0.2.0 had left in the crash loop started and published a new event.

**Test.** `WarmUpMemoryTest` and `CompiledPlansTest`.

**Cost.** A table with over 4,000 expression nodes has shorter vectors, and further views start cold. Neither effect on speed was measured.
