# T3: a simulator test passed in about half of all schedules

**Found** when an unrelated change moved the simulator's random numbers, and `SlowNodeTest.noNodeCountsAsSlowWhileTheClusterRecoversFromAPowerLoss` failed.

**Cause.** After a restart of all nodes, the last ones registered without work, and the leader raised their step 2 to 16 ms later. They reported ready in between, in 7 of 16 seeds.

**Fix.** A leader that is recovering registers nodes with all their work. The test is unchanged.

**Cost.** A second form of the `Register` command in entry version 5.
