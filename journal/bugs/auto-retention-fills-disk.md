# The default retention fills the disk of a local cluster

**Found by** an independent test of the operator's tools. `cluster start --nodes 6` refused all input with a full disk, before retention by size had started.

**Cause.** Each node reported the whole disk, and results may take a fifth of each report. `cluster start` divided cores and memory among its nodes, but not the disk.

**Fix.** Above three nodes, each reports its share of three disks, so all results together take at most three fifths. A cluster that exists keeps its limit, which never falls by itself: set `cluster.retention-bytes` there.

**Test.** `ClusterStartIT.nodesOnOneDiskRetainNoMoreThanItHolds`.
