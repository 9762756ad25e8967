# The operator makes cluster ids

This replaces the branches of [cluster identity](cluster-identity.md).

## Problem

Three bugs stayed open because two different situations gave a node the same disk and the same messages.

| Bug | A node could not tell | From |
|---|---|---|
| [A2](bugs/a2-replaced-seed-creates-second-cluster.md) | The first start | The only seed on a new machine, while the other nodes are down |
| [N205](bugs/n205-later-node-overwrites-restore.md) | A restored copy | Old disks that must catch up |
| [N301](bugs/n301-later-members-block-restart.md) | A later node's abandoned list of members | The list that protects against two old disks |

Each counterexample had added a rule: branches, a record beside the data directory, a detector of restores, and comparisons of wall times between logs.
One of these rules then stopped a healthy cluster ([N305](bugs/n305-deposed-leaders-look-restored.md)). The missing fact is the operator's intent, so it is now a command.

## Design

`spillway init`, `spillway restore` and `--force-recovery` each make a random cluster id, and nothing else does. Nodes with different ids exchange only announcements.
A restore and a forced recovery write their first log through `ClusterFounder`. No wall time decides anything.

## Options

**Which survivors join a forced recovery.** They hold chunks that the recovered node lacks, so they must keep their disks.

| Option | |
|---|---|
| Any disk of the previous cluster whose last entry is not later in time, as before | It compares the clocks of different machines, and lets a lost disk return unnoticed |
| Any disk whose log is not ahead of the recovered one in Raft's order | Exact, but a former leader usually has an uncommitted entry more, so the same procedure would work only sometimes. A node without a vote has no log, and would always join |
| **Any disk that is started with the option** | Chosen. It costs one changed step, and the survivors then use their best log instead of the one that the operator picked |

**How `init` reaches the first seed.** The seed that gets the request repeats it in its announcements for 10 s, and only the first seed creates a cluster. If the receiver created it, two requests could create two.
The request is refused at once while a seed is absent, so a retry cannot have a late effect. A cluster id in the request would make retries idempotent, but a script with a fixed id would let old disks join a new cluster.

**A disk from when the cluster had one node.** It is the only disk that can resume without a comparison.

| Option | |
|---|---|
| A new id when one node grows, as before | Joining and draining nodes had to follow the change while they ran, which caused [N204](bugs/n204-join-during-drain-splits-cluster.md) |
| A new id at each restart of a sole node | Five lines, and the histories can never mix. But an old disk would be refused instead of catching up, and a joining node would be locked out |
| A cluster of one node never grows | It ends `autoscale` and `--max-nodes` from one node |
| **Each message carries the epoch of the sender's members** | Chosen. A sole member has committed every change itself, so a later epoch proves that its disk is old. It then discards its log, or stops serving if it has resumed |

**The id of an upgraded cluster.** The Kafka cluster id would let a disk that 0.6.0 had separated by a recovery or a copy join again. The current branch would refuse a disk from before a growth.
`EarlierClusterRecord` takes the first branch since the last recovery or copy. For a cluster that had neither, that is its Kafka cluster id.

**Order of writes in a recovery.** The new id is stored before the new log. After a crash in between, the old log names voters of another cluster, and the option works again.
The new log's term is still 100,000 above the old one, because a power loss may undo the deletion of the old file, and the newer generation must win.

## What remains

The epochs keep the two histories apart, but a sole node's old disk served alone until another node reached it. [The growth rule](growth-from-one-node.md) closes that.

## Wrong guesses

- A survivor first joined only a successor that had a leader. Two recovered voters that restart wait for every member, so they and a late survivor waited for each other.
- The rule for a single seed on loopback first applied to every last node with one seed, also to one that could never create a cluster.

## Cost

A cluster off loopback needs one more command. A creation on loopback takes 1.5 s less. Each message has one to three bytes more.
The handshake has version 5, the consensus messages version 8, and the cluster file version 4.
