# The burst on separate machines

[performance.md](../docs/performance.md) has the figures. This is what we tried, and what went wrong.

| Change or guess | Result |
|---|---|
| Short failure timeouts | A cascade of false suspicions; see [timeouts.md](timeouts.md) |
| Larger tasks, and no more launches for a saturated node | Kept, because a packet costs about 100 µs on the tunnel. The gain was not isolated |
| CUBIC instead of BBR | No gain: the same p50, and a worse p99 in one run |
| ZGC on nodes | The run gave no report. G1 stays |
| Excluding machines with high steal time | p99 fell from seconds to under one, in runs that also differ in other settings. It changes the test, not the product |
| Collecting the generator's heap before it grows | Its lag in the ramp fell from 0.5 to 1.6 s to under 0.1 s. Until then we had read that lag as the cluster's delay |
| A rejoining node starts its peers' worker count | Made after the rejoin proved slower than the failure. Not measured here |

With 50 forced workers at 1.5 million events/s, p50 was 219 ms, p99 316 ms and the worst window 248 ms.

## Lost runs

Three 300 s runs of `6aa57f6` were started last, with too little machine time left. The machines were released before
their reports were copied, so they have no figures. The runs with 100, 200 and 400 forced workers and with uniform keys finished, but
their reports were lost in the same way. The 300 s run without scaling timed out while it was being checked: its results were 25 to 38 s late,
unchecked. Idle machines and runs with the faulty generator had used much of the time.

Next time: the 300 s runs come first, each report is copied as it appears, and a machine is released when its part ends.

## The second round

One run each at 3 million events/s unless stated otherwise. Several changes usually arrived together, and the machines differed, so
these show where the time went rather than each change's gain.

| Commit | What it added | Result |
|---|---|---|
| `fa5ae01` | [Rejoining in steps](slow-nodes.md) | Close to commit 119 ms. Killed leader 940 ms. Paused leader 1,436 ms, and then a slow node collapsed the cluster |
| `75d58bd` | Slow nodes give work away | `counts` p99 503, 610 and 551 ms with 8, 16 and 32 nodes, none of them chosen |
| `1ba44d9` | 200 ms timeouts, three slices per window, four consumers per view | Close to commit 98 ms. Paused leader 659 ms, and no other late window |
| The same with ZGC, on the same machines | | Close to commit 118 ms, and p50 211 instead of 177 ms. G1 stays |
| `3478f26` | Speculative tasks, [snapshots off Raft's thread](snapshots.md) | The soak: no late burst, where the first soak had four |

We expected speculation to bring `fraud` near 200 ms. It did for `counts`, whose slowest node is done 6 ms after the close. For `fraud` that is still
39 to 48 ms, and 6 to 9 ms with two to four times the workers that the load needs. So the remaining delay is probably queueing at
the workers, and the next thing to try is more headroom for a window's last tasks only.

The three headline runs had the worst nodes of the round, although we had chosen them for low steal time 10 minutes earlier; the runs with a failed
leader, on other nodes, had a lower p99. Steal time changes within minutes, so choosing machines does little.

Mistakes:

- The first three short runs, and the soak, failed their check because consumers stayed connected while the oracle ran, and reached the next run's
  cluster. Their rows were right. Two had windows of 950 ms after a step, and 840 ms when 400 workers started; the published repeats did better,
  so those figures are the better of two.
- The soak was planned for 30 minutes and lasted 28: we counted a ramp down that does not exist.
- We released the headline's nodes before copying their logs, so the cause of the one false fence is unknown.
- Starting all machines for all runs at once cost as much machine time as two 300 s runs.
