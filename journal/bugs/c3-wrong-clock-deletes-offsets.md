# C3: one wrong clock deletes group offsets

**Found by** the independent storage tester. With one node's clock 8 days ahead, groups lost offsets that were a minute old.

**Cause.** The coordinator took the times of commits, of departures and of the expiry from its own clock.

**Fix.** All three use the sequencer's time. The other readers of a node's own clock feed only a metric, the heartbeat and the list of rejected producers.

**Tests.** `GroupStateTest.commitHasTheTimeOfTheCluster` failed when the commit took its time elsewhere. `GroupTest` now expires groups by moving the cluster's time.
On real processes, 0 of 6 groups lost their offsets.

**Cost.** None.
