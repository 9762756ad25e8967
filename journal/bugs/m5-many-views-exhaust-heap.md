# M5: many or large views exhausted the heap without input

**Found by** the independent limits and dataflow testers, with 600 small views or 21 large ones.

**Cause.** Each catalog version started a warm-up of all views of a table, and none was cancelled. Each expression node had a vector of 512 values, and an executor kept every plan compiled.

**Fix.** A warm-up takes views of up to 1,000 nodes, sizes its input by their state, and ends when its plan is replaced. Two run at a time.
The vectors of a plan hold two million values in all, and an executor keeps 192 MiB of compiled plans. Both clusters that 0.2.0 had left in the crash loop started and published a new event.

That was not enough at the catalog's limit. With 33 large views and an event after each script, the pending slices had about 30 plans. The router sent them all at once,
and the executor lost its connection at every attempt. It now sends 4 MiB at a time, an executor keeps unused plans only encoded, and a snapshot stores each plan as a difference.

**Test.** `WarmUpMemoryTest`, `CompiledPlansTest`, `SlowPlanTest` and `CatalogSwitchTest`.

**Cost.** A table with over 4,000 expression nodes has shorter vectors, and further views start cold. Neither effect on speed was measured.
An executor runs no task while it loads plans, so those 33 scripts delayed windows by up to 81 s on four shared cores.
