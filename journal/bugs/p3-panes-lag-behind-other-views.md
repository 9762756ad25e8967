# P3: panes lag behind the other views

With its original faults, seed 70061268 violated `KeptProgress`: a view of 2 s had not committed a second of input when 4 later seconds of the other views were published.

**Cause.** The seed's memory pool is so small that combiners spill after almost every task, and each spill writes a block for every view of the scan. The late view has one group, so its merge
had about 250 blocks of 18 bytes. It read them one per round trip, and shared a read budget of 100 bytes with the node's other merges. With 1% of the messages lost, each loss stopped those reads for 100 ms,
which left about 20 blocks a second. A real cluster had the same fault: a small view beside one that spills paid a round trip for each spill.

**Fix.** `BlockReader` requests up to 64 KiB or 256 blocks at once.

We had suspected the changes of the leader, and then the order in which merges are suspended. A trace of the merge showed neither: it had all its contributions after 140 ms, and waited only for blocks.
