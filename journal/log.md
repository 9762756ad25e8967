# The log

## Problem

An acknowledgement has to mean "synced on two nodes, and assigned to a window for good", in about
30 ms, at 3 million events/s, without a node opening a batch. Kafka as the log was ruled out before
this work: with its shortest stable timeouts a broker failure stalled acknowledgements for 470 to
650 ms and a controller failure for 1.2 to 1.7 s, and it cannot refuse a producer because a query lags.

## Decisions

**Replicate first, order afterwards.** Chunks go straight to their replicas. Raft carries about 25 bytes
per batch.

**Every node applies every entry.** The starting design sent each node only the verdicts and manifests
that it needs. That takes a protocol for each kind of question, and a recovery path for each. With the
whole state on every node, deduplication, manifests, ownership, the result index and the catalog are
local reads, and recovery is "look at the state again". The cost is that each node applies each batch's
descriptor, and that the leader sends each entry to every node. That grows with the square of the
cluster, and is the first limit on scale.

**One path for every suspicion.** A crash, a pause and a partition all end in a committed fence of the
node's incarnation. The node drops everything and registers again. We considered letting a paused node
keep its incarnation, which would save recomputing up to a second of its input. But then "these lanes
will all be recomputed" could become false again, and owners could wait for ever.

**Three ordered sequences of proposals per incarnation** (input, results, commands). A proposal applies
only directly after its predecessor, so a node resends freely and needs no acknowledgements, and "this
chunk is garbage" follows from two counters. With one sequence, a slow input chunk would hold up results.

**Refusals go through the sequencer.** A node's copy of the state is a few milliseconds old, so it
cannot know that a batch is new. It sends the descriptor without the data, and gets back either
"duplicate" or "refused".

**Receipts and empty windows are not stored.** The sequencer derives them. An outage of a day is one
index entry per view, not 86,400 results.

**Results commit in any order and are published in order.** The starting design reused producer
sequences for results. When a key group moves, the new owner may finish a later window first, and would
have to hold it back.

**Repair only pulls.** A descriptor lists three replicas although only two have confirmed. A listed node
that lacks a chunk fetches it. The same loop covers a lost message, an empty disk and a flipped bit.

**Time is the median of all nodes' clocks**, not only the voters'. Every node sends heartbeats anyway,
and more clocks tolerate more wrong ones. Of two middle values the leader takes the one nearer to the
previous time, so one wrong clock does not move time in a three-node cluster with one node down.
