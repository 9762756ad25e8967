# A refusal and an open step waited for each other

- **Found by** independent tests of the core and of the limits, and a design review.
- **How it showed.** A step by event time exceeded the disk quota. The table refused all input for good, and the window was never published.
- **Cause.** The refusal held the watermark, which alone could close the step.
- **Fix.** From feature level 2, the sequencer [closes such steps by force](../watermark-holds.md#what-gives-way) once their end has passed. With only that, the script published its window and still refused: a compaction of the collector waited for disk space, and kept its published input. A refusal for disk space now cancels it.
- **Test.** `WatermarkTest.closesAStepThatCausesARefusalOnceItHasEnded`.
- **Cost.** The refused events of those steps are late.
