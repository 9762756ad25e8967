# Cluster identity

**Superseded** by [explicit cluster ids](explicit-cluster-ids.md), which removed the rules and tests that this entry names.

Messages between nodes carried only node ids, and voter ids, terms and incarnations are counters that every cluster issues alike. The only check of the cluster id ran on
the feed, after Raft had overwritten or deleted a log. Bugs A2 to A6 share that cause.

## Design

`ClusterNetwork` puts a branch id and the sender's address on every message, and drops those of other branches. The transport no longer learns an address from a connection,
and a connection no longer replaces that of another process with the same id. [Architecture](../docs/architecture.md#cluster-identity) lists when a branch starts.

## Options that were considered and not built

| Option | Why not |
|---|---|
| The id in the connection's handshake | An empty node changes its identity while it is connected, and the simulator does not run the handshake |
| Only the cluster id | A copy, a recovered cluster and their original all have the same one |
| A copy only forgets its stored addresses | Its replicated membership still lists the original's, and its leader dials them |
| A new branch at each restart of a sole node | It locks out a node that was joining during the restart. A branch at the cluster's growth separates the same disks |
| An option that creates the cluster | It would close the gap below, and break every documented start command |
| A node exits when it meets another cluster | Neither side knows which is wrong, so one misconfigured node could stop a healthy cluster |

## Defects of the first version

The independent identity tester found these on real processes. Each has a case in `ClusterIdentityTest` or `ForcedRecoveryTest`.

| Defect | Fix |
|---|---|
| Only the first growth started a branch, because a drain to one node seemed too rare. An old disk from after such a drain erased 153 of 153 requests | Every growth from one node starts a branch. Nodes that are joining or draining follow it while they run |
| An old disk resumed alone although its seeds named the added nodes | A sole node with new seeds waits for one of them |
| A survivor refused a recovery whose node had a slow clock | It corrects the recovery's time by the difference of the two clocks |
| A refused process with a running node's id took the id at that node's restart | It stops trying after 15 s |
| A backup that was started at a drained node's address lost its Raft log | Only a process that has registered obeys a dismissal |
| Nodes that moved with different seeds derived different branches, and a moved only seed stayed apart | Copies that are each other's seeds agree on one branch, and a copy returns to an original that has the same seeds |
| With a link down, added nodes did not resume, because relay paths were sought only among the seeds | They are sought among the stored members |

## What remains

An only seed on a new machine, or on one that is [rolled back whole](bugs/a2-replaced-seed-creates-second-cluster.md) to before the growth, cannot know of nodes that are all down or cut off. It starts a cluster and acknowledges events.
When the others return, it stops serving and no disk is changed, but those events are not in the first cluster.

A copy whose seeds include an address that its disks remember looks like a cluster of which some nodes have moved. Only a [running original](bugs/a5-restored-copy-joins-original.md) tells the two apart.

## Cost

Creating a cluster takes 3 s longer, restarting a cluster of one node 1.5 s, and forcing a recovery 5 s. A node that takes over an id on a new address waits until the
previous one is fenced, which takes up to 10 s. Each message has about 22 bytes more. The handshake has version 2, and the cluster file has version 2 and a second copy.
