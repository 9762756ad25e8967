# N101: a new node stayed on the branch of a draining node

**Found by** a sweep of 25,000 simulator seeds, in two of them. An empty node never joined a cluster that had one permanent node.

**Cause.** It took its branch from a draining node that had not followed the last growth yet. The permanent node then saw a foreign node instead of a joining one, and so never offered its branch.

**Fix.** A contact that has never joined, on a branch from which this one has grown, counts as joining.

**Test.** `ClusterIdentityTest.emptyNodeJoinsAfterItHasTakenTheOldBranchOfADrainingNode`. The fix has no cost.
