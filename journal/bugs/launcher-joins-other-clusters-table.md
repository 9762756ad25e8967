# A launcher joined one cluster's events with another's table

Found by an independent test of the workers. A trial restore ran on the address of a drained seed. The launcher served both clusters from one set of mirrors, and 14,350 of 20,200 production orders got the trial's category.

Its protocol had no cluster id. From feature level 2, `Configure` has one, and `ServedCluster` selects one cluster. A node of another gets no slot and no list of keys, so it admits no worker, and its mirror responses are refused.
A change of cluster ends all workers, and starts a new mirror directory. Serving both was rejected, because worker ids, epochs and the live nodes would all need a cluster too. Keeping the first cluster for good was rejected, because launchers run on through a restore.

Tests: three in `LauncherTest`. Two clusters at level 1 still look like one.
