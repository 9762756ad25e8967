# Several starved nodes

**Decision:** slow nodes share a budget of steps (`StepBudget`), replicas go to the nodes with the shortest queues (`WriteTargets`), and only real packet loss counts as a bad link (`LossCounter`).
[operations.md](../docs/operations.md#slow-and-returning-nodes) has the rule. Times are in ms, and every run was exact.

## Problem

With four or five starved nodes, the burst's p99 on the reference cluster was [808 to 1,972](where-the-time-goes.md#the-third-table-after-the-work-on-slow-nodes-tasks-and-the-steps-in-series), mostly in acknowledgements.
Neither the simulator nor `--stalls` showed that, because neither has a cost per byte. So `benchmarks/multi-machine --steal` now takes CPU time from real machines, also from their network's threads.
With the leader's health samples logged, one run showed four faults.

| Observation | Cause |
|---|---|
| Nodes without steal time fell to step 0, and the leader changed six times in 50 s | A link with over 1% of TCP retransmissions counted 200 ms more. A late receiver causes tail loss probes: in `ss`, all 777 retransmissions of four nodes' internal connections were duplicates (`dsack_dups`). In a run without `--steal`, that probably took a healthy node out at the onset, for 30 s |
| Only two nodes lost work, and a third starved one got a third more than usual. It swapped with them four times in the burst | The rule that two thirds keep all their work. Each swap moved at least 14 partitions between saturated nodes |
| That third node was hardly slow by the rule | Its limit was twice the median, and the median node was starved too |
| A half-idle node's input waited 300 to 1,200 for seconds | Both its successors were saturated. The hedge timeout followed them, so neither counted as late |

## Result

`fraud` with `--steal 5,42,0,36,35,0,19,14` and a hold of 30 s, one run each on the same machines. One node also had up to 13% of real steal time.

| Build | p50 | p99 | Acknowledgement p99 | Worst window | Events sent again |
|---|---|---|---|---|---|
| `150f76fc` | 3,676 | 10,240 | 10,068 | 1,723 | 11.8 million |
| The same with `log.node-timeout-ms=5000`, and so few moves | 599 | 1,492 | 850 | 853 | 489,000 |
| **The first four changes below** | 255 | 460 | 210 | 541, at the onset | 123,000 |

The first run collapsed: after requests had timed out, the generators' sender threads spun, and their producers blocked for seconds while the nodes were half idle. We did not find out on what.
In the third, the steps stayed at 5, 1, 5, 2, 2, 5, 5, 5 through the burst.

Two later runs held the burst for 60 s, with all the changes below, and met more real steal time. **Both miss the limit of 500.**

| Build | Real steal time of the two worst nodes, besides `--steal` | p50 | p99 | Acknowledgement p99 | Worst window | Step changes in the burst |
|---|---|---|---|---|---|---|
| `b535f6ca`, before the last row below | 13 and 8%, and 7% on a node that lost 35% | 438 | 966 | 406 | 682 | 108 |
| `d9f6771b` | 18% on the leader, and 18% on a node that lost 14% | 697 | 1,982 | 931 | 1,376 | 14 |

In the second, the nodes lost a quarter of their CPU time in all, seven of them were near saturation, and the only idle one had no vote, and so could not lead. No collapse followed in either.
At 10 million `counts` events/s, 8.8 million are accepted instead of 8.4, and all nodes are 10 to 19% idle: that limit is now capacity, and no longer balance.

| Change | Its own gain |
|---|---|
| Retransmissions that the receiver reports as duplicates are no loss | Not isolated. The leader did not change in that burst |
| The steps add up to those of two thirds of the nodes, and the limit for timers follows the best quarter | Not isolated |
| A chunk goes past a successor with more than two unanswered requests, if another node has fewer | Not isolated. The mean replication of input took 26 instead of 88 and 194 |
| Nodes at step 4 also take the partitions of others | Not isolated |
| The retry of a stored batch is sequenced without its bytes | Not measured. Retries were 12% of the input in the collapse, and each one discarded its chunk's speculation |
| Moved partitions keep their node when another step changes | In a replay of the 146 changes of a run with 64 nodes, 695 moves instead of 945 |
| A small excess of the timers must last longer; no node loses work for 2 s after a failure; a warm JVM gets a step per second | Not isolated; see below |
| A leader that asks for step 3 hands over, even if the budget keeps it higher | Not run on separate machines |
| A node that has been slow for a second gives another slow node at most one step in 5 s | 14 changes instead of 108 above. In `StallingNodeTest`, 0 to 6 instead of 0 to 22 on six seeds |

## Capacity is scarcer than we thought

In steady state, windows took 110 to 150 with all eight nodes at work, even with one that lost 18% of its time. They took 130 to 190 with seven, and 190 to 280 with six.
A node with 15% steal time fell to step 1 for a peak of one second after a failover, and a leader that had stalled needed 20 s to get its work back. Both cost more than they saved, hence the last row above.

## Built and not kept

| Option | Result |
|---|---|
| A leader without other work, at 8 nodes | p50 321 against 250, and a killed leader cost 689 against 434; with half its partitions, 247 and 540. One run each, with different steal times. The closing entry still took 9 to 22, because it waits in the receivers' queues |
| Partitions in exact proportion to the steps, by largest deficit | 4,103 moves in that replay |
| Replicas on a ring with one position per step | Never run. It would not have passed saturated nodes at step 5 |
| Late input may take the key groups of any number of nodes | `SaturatedNodeTest` accepted 94.8% instead of over 95%, and all nodes ended at step 3 or 4 |
| The vote of a node below step 4 moves to a warm one | `bin/simulate burst --shapes RAMP --machines BUSY --seeds 8`: mean window 83 against 79. It might still help where only a node without a vote could lead; that was not run |
| Equal costs for all steps | A spared node got step 1 whenever another had a peak, and with it could delay every window |

## Wrong guesses

- Of our [three suspects](where-the-time-goes.md#the-third-table-after-the-work-on-slow-nodes-tasks-and-the-steps-in-series), the swaps were real. Hedged copies were about 4% of the replicas' bytes, and the run with the collapse had 1,648 redirects, so hedges and announcements were not the cause.
- We suspected batches that wait in the `ReorderBuffer`. Only 10 of 22,347 chunks had one that waited over 500.
- The acknowledgements of 13 s in a run with 64 nodes were one generator's, which had 50% steal time. The report names the nodes that it sent to.
