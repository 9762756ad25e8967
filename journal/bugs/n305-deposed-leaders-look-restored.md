# N305: two deposed leaders were taken for a restored copy

**Found by** a sweep of the simulator, in seed 850029238. A fourth voter was added, two leaders were cut off in turn, and two voters restarted. The cluster never resumed.

**Cause.** Each deposed leader had kept appending, so its log was lower than the new voter's and ended later in time. The rule of 0.5.0 for [N205](n205-later-node-overwrites-restore.md) took the two for a majority that had continued from a copy.
The new voter then counted as silent, and four voters resume only if all reply. We first suspected `RestoreDetector`, which had admitted every reply.

**Fix.** A log that lists the node's id as a voter or learner is no such continuation. A majority stores each addition before the node can vote, so deposed leaders cannot form that majority.

**Tests.** `AbandonedLogsTest` and the seed in `RegressionTest`. Both failed before. It was not run on real processes.

**Cost.** None.
