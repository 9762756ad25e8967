# Hedging nodes

## The problem

A unit belonged to its incarnation until a fence, and a key group to one owner. A slow node was waited for, and a fence threw its work away.
On separate machines, five degraded nodes in one `counts` burst gave a p99 of 751 ms. Six mechanisms reacted to a bad node, each with its own thresholds.

## Options

`bin/simulate delay`, three seeds, a fault on one follower. Each cell is the median and the maximum of the seeds' worst windows, in ms.

| Design | Stall | Cut off | Half CPU | Slow link | Packet loss | No fault | Exchange, kB/s |
|---|---|---|---|---|---|---|---|
| Recompute after a fence, in 14 lanes | 345, 445 | 353, 471 | 64, 142 | 258, 269 | 220, 255 | 36 | 13.7 |
| **Up to 7 shards without a fence; a standby pulls** | 106, 112 | 110, 110 | 81, 97 | 109, 110 | 117, 230 | 33 | 14.8 |
| One standby computes the whole unit | 98, 114 | 103, 109 | 80, 83 | 102, 131 | 117, 230 | 33 | 14.8 |
| The same, with uniform slices of 100 ms | 70, 97 | 104, 115 | 71, 76 | 102, 104 | 177, 220 | 32 | 23.6 |
| Shards; every contribution is sent twice | 111, 129 | 106, 107 | 77, 80 | 103, 120 | 169, 227 | 32 | 26.8 |

- Sending twice costs 81% more exchange bytes and a second merge, and gains nothing: the stalled owner's own unit must be recomputed either way, and the standby's pull overlaps that.
- Short slices gain 30 ms on a stall, for 59% more bytes and 1.4% instead of 0.8% of the records computed twice. Messages grow with the square of the nodes, so they lose at 32 nodes.
- One standby equals seven shards in the simulator, whose records are cheap. Shards were kept by arithmetic, not by measurement: 200 ms of one node's `fraud` input is
  1.3 CPU-seconds. Against them, a large chunk's second copy is only on the successor, so every shard reads from that node. This pair was not compared on separate machines.

The three variants were small edits of `Source.UnitPart.MAX_SHARD_COUNT`, `WindowTable.EARLY_SLICE_LEAD_MILLIS` and `Outbox.add` on commit `fef6399`. Their patches were lost.

The chosen design replaced `Relay`, `Resignation`, `LaneSpill`, `DeliveredUnits` and `ScratchFiles`.

## On separate machines

`counts` at 3 million events/s, commits `7a5a0c1` and `13749e6`, one fault each; worst window in ms.

| Follower | Stall 0.4 s | Stall 3 s | Killed | SIGTERM | Cut off | Half CPU | +50 ms | 3% loss | 400 Mbit/s | 20 MiB/s disk |
|---|---|---|---|---|---|---|---|---|---|---|
| `354d7a4`, partly `fraud` | 365 | | 491 | | | 338 | 273 | 449 | 739 | 148 |
| Hedged | 213 | 111 | 198 | 169 | 70 | 201 | 105 | 110 | 62 | 75 |

These include [hedged chunks](chunk-hedging.md) and [serving from the leader](result-serving.md), whose shares were not isolated there.

## A UDF that fails only sometimes

Two owners can accept different copies of a unit. Making the sequencer choose the copy would add a commit to every hedge. Instead each result carries a digest of the dead letters that it
assumes, and a disagreement starts a new generation of the window, in which all owners take each shard from one node. The simulator's `UNRELIABLE_FUNCTION` schema checks it.

## Wrong guesses

- A cap on the shards that a node retains stalled windows. Memory is now bounded by requesting only an output's oldest second.
- Suspending merges in an order that put dead letters before rankings stalled too, because dead letters wait for the rows.
- Moving a request to the next node after a timeout repeated 7 s of work in a backlog. A node now acknowledges a request while its job makes progress.
- Two nodes that merged a large result both stored it, and `LargeResultIT` failed. The one that is behind now waits while its rival stages chunks.
