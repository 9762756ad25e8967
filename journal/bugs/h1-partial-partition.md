# H1 and H9: a partial partition stops views or a node

**Found by** the independent history tester (H1) and the independent storage tester (H9). A follower that reached only the leader stopped every view, with all nodes ready.
A node without a vote that only the leader could not reach stopped serving.

**Cause.** Health is judged from the leader alone, but replication, chunk reads and the exchange need links between all nodes. The cut-off follower kept its key groups, and could not get their input.
The simulator healed every partition before it required progress.

**Fix.** `RelayNetwork` sends through other nodes once a link has failed for 2 s, in either direction. Nodes offer their paths to each other four times a second.
All protocols above it then see only partitions into fully connected parts, which they already survive. A link is offered for only 1 s, so no path to a failed node is ever used.

Fencing the node with the fewest links was considered and not built. It needs the same link measurements, gives up capacity, and does not help a node that is cut from the leader.

**Test.** `LastingPartitionTest` requires progress during nine partitions; five failed before. The two with the original shape already passed, on a build that had the three copies of B1.

**Cost.** Four small messages a second between each pair of nodes, and one byte per message. During a partition, the relaying node carries the others' traffic.
