# A local cluster does not resume after drains to node 0

**Found by** an independent test of the operator's tools. After nodes 1 and 2 were drained, the next `cluster start` never printed `ready`, and applied no edited SQL.

**Cause.** Node 0 started before the others had directories, so it resumed as the only node and admitted none. The other two then never learned of their drain.

**Fix.** The seeds that start with a node count as its peers, with or without a directory.

**Test.** `ClusterStartIT.resumesAfterDrainsHaveLeftOnlyTheFirstNode`.
