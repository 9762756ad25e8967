# `cluster start` restarted a drained seed as a second cluster

**Found by** the independent operations tester. A local cluster was created with one node, grew to three, and node 0 was drained. The next start ran node 0
with an empty directory, and it created a second cluster. The same grown cluster did not resume on new internal ports.

**Cause.** Those of [A2](a2-replaced-seed-creates-second-cluster.md) and [H5](h5-moved-seeds-prevent-restart.md). The supervisor also kept passing the first seeds only.

**Fix.** The supervisor passes the address of every node that has a directory. An empty seed then waits for all of them, however slowly they start, and the launcher has a live address.

**Test.** `ClusterFilesTest`, with `ClusterIdentityTest.emptySeedCreatesNoClusterIfItsSeedsNameAnAddedNode`.

**Cost.** None.
