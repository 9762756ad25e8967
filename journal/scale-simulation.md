# What 256 nodes would need

`bin/simulate scale --nodes N --workers 8N`, one run each on commit 2f92151: 200 batches/s per node, no faults, 4 s measured.
Batches have 3.5 events and windows 12 keys, so message counts and sequencer bytes carry over to real loads, but the bytes of chunks and
contributions do not. Nodes spend no CPU time. Cells are messages/s and kB/s sent.

| Nodes | 8 | 16 | 32 | 64 | 128 | 256, extrapolated |
|---|---|---|---|---|---|---|
| Sequencer entries/s | 169 | 199 | 217 | 237 | 247 | 250 |
| Chunks, mean node | 326, 77 | 355, 86 | 355, 89 | 357, 86 | 353, 86 | 355, 86 |
| Exchange, mean node | 49, 11 | 99, 18 | 190, 29 | 382, 53 | 762, 99 | 1,520, 190 |
| Consensus, mean node | 354, 42 | 238, 43 | 168, 43 | 131, 42 | 111, 42 | 100, 42 |
| Consensus, leader | 847, 241 | 968, 485 | 1,031, 983 | 1,097, 1,917 | 1,135, 3,867 | 1,150, 7,700 |
| Feed, leader | 1,183, 397 | 797, 456 | 1,303, 1,361 | 2,370, 4,428 | 3,465, 12,463 | 5,500, 39,000 |
| Feed, busiest sender | 1,183, 397 | 1,195, 678 | 1,955, 2,025 | 2,607, 4,843 | 4,203, 15,064 | 5,500, 39,000 |
| Snapshot after 12 s, kB | 224 | 464 | 908 | 1,803 | 3,596 | 7,200 |
| Worst window, ms | 22 | 30 | 31 | 78 | 203 | |

The run with 256 nodes had not ended after 30 minutes and 27 GB, because one thread applies every entry on every node.
Its column doubles what is linear, and takes the feed's fan-out of 22 from `EntryFeed`.

- The number of entries levels off, but their size is linear in the nodes. Every node applies every batch's descriptor: 51,000 a second
  and 1.8 MB/s at 256 nodes. Removing that needs producer state sharded by partition, with only each unit's totals sent to all.
- The feed's senders grow as N^1.5, to about 47 MB/s on the leader with Raft. A second level of relays would cut the fan-out to about 10.
- The exchange is six messages a second per pair of nodes. Fewer key groups than nodes for small views would bound it.
- The worst window grows from 64 nodes on, without any CPU cost in the model. The cause was not found.
