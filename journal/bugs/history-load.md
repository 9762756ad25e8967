# A load of history exhausted the heap

**Found by** an independent test of the limits, and by a review of the design (`event-time-history-exhausts-heap`). A month of history with one event in each step of 1 s ended all nodes with 768 MiB heaps, and again at each restart.

**Cause.** Each unpublished step was a tree entry of about 100 bytes, in three copies of the sequencer's state, and in partials, combiners and result headers. No limit counted steps, and the delay limit reacts only after 30 s.

**Fix.** `StepCounts` packs them into about 5 bytes each, with the same wire format. `StepLimits` refuses a table while a view has 50,000 closed steps, or all steps exceed their share of the heap.
A join or a derived view would have moved the growth into its queue of finished windows, so `ReaderBackpressure` pauses an inner view that is 256 windows ahead. None of this needs a feature level.
A directory that 0.7.0 left crashing, with 6.2 million acknowledged steps, starts on the same heap and publishes.

**Tests.** `HistoryMemoryIT`, `StepCountsTest`.

**Cost.** A load of history gets refusals earlier than before. Input that is acknowledged before its steps are counted, a few seconds of it, can exceed both limits.
