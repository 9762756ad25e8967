# A2: a replaced seed created a second cluster

**Superseded** by [explicit cluster ids](../explicit-cluster-ids.md), which removed the rules and tests that this entry names.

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

**Cost.** See [cluster identity](../cluster-identity.md).

## While all other nodes are down

The independent recovery tester showed that the only seed still served a second cluster if nobody could announce the first, with an empty directory or one from when it was alone.

| Option | |
|---|---|
| Hold the growth until the founder's seeds name another node | Not built. It breaks the documented way to add a node, `autoscale` from one node, and the testers' scripts, which all grow a cluster with unchanged seeds |
| A record in the user's home directory | Not built. It outlives a deleted installation, and would block a later first start at the same path |
| **A record beside the data directory** | Chosen. `HostRecord` copies the cluster file to `DIR.members`, only on nodes that could start without the others |

A node whose directory is empty or older than the record neither creates nor resumes a cluster until every recorded member has answered. If they are all empty too, it creates one.

The same tester found that a sole node waited for a new seed that it had drained. Its directory equals a backup from before that seed rejoined, but the record tells the two apart.
A simulator sweep found a twin: removing only some drained seeds changed the seeds' hash, so the rest counted as new. The cluster file, now version 3, stores the seeds themselves.

**Tests.** In `ClusterIdentityTest`, `emptyOnlySeedCreatesNoClusterWhileTheOtherNodesAreDown`, `diskOfASoleNodeWaitsForTheNodesThatWereAddedSince`, `soleNodeResumesWithoutANewSeedThatWasDrained`
and `soleNodeResumesWithFewerSeedsThanBefore`. The tests of the earlier defenses delete the record, so that they still reach them.

**Cost.** Whoever empties a grown cluster and starts its seed alone must also delete the record. A machine that is rolled back whole, record included, no longer waits for a seed that it had drained and that has rejoined since.

**What no fix can cover.** Take two runs with the same command on a blank machine that receives no message. In the first, nothing else exists. In the second, the machine replaces the only seed, and the other
nodes are down. All inputs of the process are equal, so it acts alike in both. A first start must serve, so the second serves too. The same holds for a machine that is rolled back whole, and its plain restart at that time.
Only a different command for the first start, or a refusal to grow, separates them, and both break documented use. `onlySeedOnANewMachineCreatesNoClusterWhileTheOtherNodesAreDown` shows the case.

## Faults of the record (N200)

**Found by** a review of the record. In each case the seed, with an empty directory and the other nodes down, acknowledged events into a second cluster.

| Case | Before | Now |
|---|---|---|
| The record is unreadable, damaged or behind a dangling link | It counted as absent | The node neither creates a cluster nor resumes alone. Once it has rejoined, it writes the record again |
| The node has a new address | The record was ignored | It holds at any address |
| The directory is that of another sole node, or of another branch | It was served, and replaced the record | Only the record's own branch or a successor can be current |
| The record cannot be written | A warning | A sole node admits no second one. The only seed of a cluster that has already grown is not ready. Both retry |

Stopping that seed was considered and dropped: it would cost a vote, and protect nothing. A founder with several seeds still only logs the failed write, because it creates a cluster only if all seeds are empty.

Two further suspicions were wrong, and have tests: a restore of several nodes beside a newer record, and a restart with a new seed that is not running.

**Tests.** `HostRecordTest`, of which seven cases failed before.

**Cost.** A cluster of one node needs a writable `DIR.members` to grow. Whoever reuses the path of a grown cluster's seed at another address must delete the record.
