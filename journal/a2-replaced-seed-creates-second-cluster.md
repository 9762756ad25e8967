# A2: a replaced seed created a second cluster

**Found by** the independent storage and review testers. A cluster of one seed grew to three nodes, and the seed got an empty disk.
It created a second cluster and acknowledged events, and the other nodes deleted their Raft logs.

**Cause.** A founder waited only for the other seeds, of which there were none. Its leader then dismissed the voter ids that it did not know.

**Fix.** Nodes announce their cluster to absent members and seeds four times a second, and a founder listens for 3 s. One that has no seed's address creates nothing.
A second cluster that is created all the same cannot reach the first one's disks, and stops serving when it hears of it.
A seed's old disk from before the growth had the same effect under the same cluster id, so the growth starts a new branch.

**Tests.** `ClusterIdentityTest`: the four cases on the only seed and its old disk, and `emptyNodesWithTheIdsOfAllDrainedSeedsJoin`.

**Disks of earlier releases.** The independent recovery tester lost 117 of 219 requests with a one-node backup from before the upgrade. It did not wait for new seeds, because it
stores no hash of its old ones. For such a disk, a seed now counts as new if no record of the cluster file lists it as a member
(`diskOfAnEarlierReleaseWaitsForSeedsThatWereAddedSince`). Counting all seeds as new would block the upgrade of a cluster that was drained to one node.

**Open.** The same tester found that a sole node waits for a new seed that it has drained (`soleNodeResumesWithoutANewSeedThatWasDrained`). Its disk equals a backup from before
that seed rejoined, which must wait, so exempting former members would trade this outage for lost events. The manual now says to remove drained seeds.
By the code, a backup from after a drain to one node still resumes alone if the cluster regrew with unchanged seeds; that was not run on real processes.

**Cost.** See [cluster identity](cluster-identity.md), which also states the case that remains.
