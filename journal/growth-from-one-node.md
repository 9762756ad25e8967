# A sole node either resumes alone or admits nodes

## Problem

[Explicit cluster ids](explicit-cluster-ids.md) deleted `DIR.members`. A node whose cluster had grown from it alone, and that started with a disk from before the growth, then served if no peer reached it within 1.5 s.
The events that it acknowledged were lost. A plain restart at the time of the copy has the same disk and the same messages, and must serve, so the difference has to come from outside the data directory.

## Design

The configuration carries it. A sole node admits another only under a configuration with which none of its disks resumes alone (`GrowthGuard`).
The leader checks that before each registration, because a node that already has the cluster id needs no announcement to join.

## Options

| Option | |
|---|---|
| Write `DIR.members` again | No step for users. But it needs a second writable directory, which had four faults of its own, and it is lost with the machine |
| A sole node whose seeds name another always waits, and only such a node admits | No stored state. But a cluster that was drained to one node would not return from a crash until someone edited its seeds |
| A sole node admits if its seeds name another, and waits only for a new one | After a drain to one node, the same seeds would allow both |
| **It admits only with a seed for which its old disks wait** | Chosen. The step falls on a planned growth, and never on a restart |

The cluster file used to store the seeds of the last start. A disk from between the restart with a new seed and that node's registration would then have resumed, and so would one from a founder's first moments.
It now accumulates the seeds of each moment at which a drain left the node alone. That set only grows, so a seed that is new to the current disk is new to all earlier ones.

Seeds cannot express a growth with a drained seed's address, nor a supervisor that adds a node without a restart. `node.resume-alone` covers both.
`cluster start` computes it at each start of a node from the node directories, which exist from before a node joins until after it has left.
If the other node leaves while the last one is starting, the supervisor restarts the last one.

A cluster that grew under an earlier release keeps its single seed. Every disk from its sole time has an earlier format, and `EarlierMemberRecord` checks those against `DIR.members`.

## What remains

- A configuration that is rolled back with the disk. The epochs then stop the node when it hears a peer.
- An old disk whose only answer comes from an empty node, while every current disk is down. Those are the inputs of the growth itself.
- A node that is added by hand to a supervised cluster with `--max-nodes` has no directory there, so the supervisor does not know it.

## Wrong guess

The first design checked only that the seeds name another node. The variant of the test that drains two nodes to one refuted it.

## Cost

Growing from one node by hand takes a restart of that node. No format changes.
