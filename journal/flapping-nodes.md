# A slow node that flaps

**Decision:** a node's step follows the lateness of a timer on a thread of its own (`StallMeter`), and late input costs one step per second (`NodeHealth`).
Each relapse makes the recovery four times as long. [operations.md](../docs/operations.md#slow-and-returning-nodes) has the rule, whose limits [changed later](proportional-shares.md).

## Problem

In [the run on separate machines](where-the-time-goes.md), node 6 had 57% steal time. It lost its work 18 times in 80 s, and got some back 1.4 to 4.2 s later.

Its timers showed the fault all the time. These are the shares of time by which a 10 ms timer of the usage recorder was late, in intervals of 4 s during the peak:

| Machine | Late |
|---|---|
| Node 6, which mostly had no work | 17 to 29% |
| Node 5, with 7% steal time | 0 to 8% |
| The other six, with full load | 0 to 4% |

`HealthMonitor` has a similar signal, `stallPercent`, but its limit is twice the median plus 30 points, about 34%. So the idle node probably passed as healthy.
The heartbeats' own values were not recorded.

## The first attempt

1. **Hysteresis.** While a node is slow, the margin of `stallPercent` is 10 points instead of 30.
2. **Backoff.** From the second loss of its work within 5 minutes, a node must not be slow for 8 s, and then for 16, 32 and 64 s. The wait ends at a restart,
   under overload, and when too few nodes remain. A node that is slow now is spared before one that only waits.

### In the simulator

Five nodes. One runs for a mean of 13 ms, and then stalls for a mean of 30 ms if it has work. The table counts how often its work returned, for each seed.

| The node without work | Before | Hysteresis | Both |
|---|---|---|---|
| Stalls for a mean of 9 ms; 60 s | 13 / 15 / 16 / 15 | 0 / 0 / 0 / 0 | 0 / 0 / 0 / 0 |
| Does not stall; 80 s | 25 / 25 | 20 / 20 | 4 / 4, after 3, 11, 19 and 35 s |

The hysteresis delays a first return from 2.2 to 3.2 s. The backoff was not measured alone. With both, 1,000 new seeds passed.

### On one machine

Eight nodes on 32 cores, `408282fd` against both changes, in turn. All runs were exact. Times are in ms, and step changes exclude the shutdown.

```sh
benchmarks/run --stalls 1 --round-trip-ms 2 --producers 250 --base-rate 30000 --warm-up 12 --lead 4 --hold 25 --tail 1
```

| Nodes stalled for 45, 17, 16, 10, 9, 3, 1 and 1% | Before | Both |
|---|---|---|
| p99 | 1,694 / 440 / 495 | 684 / 629 / 499 |
| p50 | 301 / 224 / 235 | 265 / 250 / 248 |
| Acknowledgement p99 | 774 / 188 / 179 | 213 / 353 / 215 |
| Step changes of all nodes | 43 / 9 / 14 | 16 / 7 / 14 |
| The machine's wait for its host, CPU-seconds | 41 / 1 / 8 | 3 / 3 / 11 |

**No gain, and two of three pairs are worse.** This profile's stalls are so long that the old rule already keeps the worst node idle.
Only two of eight nodes can be spared, and four others take turns as the second.

The second profile was chosen after that result, to resemble the separate machines. In `stalls.py`, the mean stall was set to 9 ms, and all other
nodes' and the worker hosts' shares to 0.2%. The base rate was 20,000.

| Nodes stalled for 57 and 7% | Before | Both |
|---|---|---|
| p99 | 1,278 / 1,199 / 225 | 360 / 771 / 206 |
| p50 | 266 / 401 / 114 | 210 / 273 / 110 |
| Acknowledgement p99 | 783 / 823 / 71 | 229 / 274 / 68 |
| Returns of the worst node's work | 2 / 2 / 1 | 0 / 1 / 0 |
| Step changes of all nodes | 22 / 6 / 5 | 10 / 10 / 10 |
| The machine's wait for its host, CPU-seconds | 188 / 261 / 0 | 130 / 132 / 1 |

Each pair is better, but **that shows no gain**: the delay follows the machine's own wait for its host, and only the last pair ran undisturbed.
The changes also had a cost. In two runs the node with 7% relapsed, and was then without work for 10 to 19 s at a time.

### Wrong guesses

- We expected injected stalls to make the worst node flap as on separate machines. Its work returned at most twice in a run of the second profile, against 17 times there.
  Stopping a whole process is more visible to its timers than steal time on single CPUs. So only separate machines can decide this change.
- We expected the worst node to cause the step changes. In the first profile, mildly stalled nodes caused most of them, and the backoff does not stop that:
  when another node becomes slow, a waiting one gets all its work back at once.

The code of both changes is commit `ac0c0ffb`, which `e227dbfe` reverts.

## The signal

The first attempt kept the signal, which was the lateness of the main loop's tick. That includes the loop's own work, so its margin had to be wide.
The usage recorder's timer does nothing else. These are its medians over 5,500 node-seconds of five runs on separate machines, with at most 10 ms counted per timer:

| Steal time | Below 10%, idle | Below 10%, over 85% busy | 10% | 20% | 30% | 40% | 50% | 60% |
|---|---|---|---|---|---|---|---|---|
| Late, % of the time | 0 | 2.8 | 1.2 | 3.2 | 6.8 | 10 | 16 | 19 |

So saturation looks like 20% steal time, and a margin of 5 points separates both from a starved node. This timer hardly ever reached the old margin of 30.
One pause counts for at most 15 ms. With 10 ms, a node that runs for 50 ms of every 100 kept a quarter of its partitions.

## Variants, replayed on the recorded timers

The three bursts on busy machines. The replay has only this signal, and the steal time does not react to the moves.

| Rule | Step changes in the burst | Of those, a node's work returned at once | Mean steal time of the worst node above step 2, % | The same in the first 10 s |
|---|---|---|---|---|
| No node loses work | 0 | 0 | 44 / 42 / 55 | 47 / 40 / 52 |
| All or nothing | 17 / 7 / 12 | 4 / 3 / 3 | 19 / 23 / 24 | 24 / 21 / 20 |
| A step per 2 points, without the backoff | 15 / 21 / 18 | 0 / 2 / 0 | 21 / 25 / 25 | 23 / 26 / 20 |
| **A step per 2 points, with the backoff** | 15 / 8 / 10 | 0 / 2 / 1 | 21 / 25 / 24 | 23 / 26 / 20 |

The real runs had 52 / 30 / 57 changes. The weight spares the same nodes as all or nothing, with fewer exchanges. The worst nodes are mostly found before the burst begins.
With an earlier order of sparing and a first wait of 10 s, one run had 47% in its first 10 s: two nodes that only waited kept a starved one from being spared.

## Gains

| Method | Figure | Before | After |
|---|---|---|---|
| `bin/simulate burst --shapes RAMP --machines BUSY --seeds 8` | Mean window, ms | 194 | 131 |
| | Worst window of the median and the worst seed | 558, 672 | 287, 550 |
| `benchmarks/run --stalls 1 --round-trip-ms 2 --producers 250 --base-rate 25000 --warm-up 12 --lead 4 --hold 20 --tail 1` | Burst p99 | 534 / 430 / 367 | 351 / 367 / 346 |
| | p50 | 198 / 203 / 197 | 196 / 187 / 186 |
| | Acknowledgement p99 | 143 / 118 / 106 | 111 / 106 / 103 |
| | Nodes' CPU-seconds | 121 / 128 / 126 | 128 / 124 / 119 |

The simulator does not move a node's fixed load with its work, which favors sparing. The real runs alternated on 32 cores, `a33ee6bd` against it with the first form of this rule and of the
[cheaper moves](partition-moves.md#storing-the-redirected-batch). The first old run's machine waited 15 s for its host, and the others at most 3.
The node with 26% stalls is at the limit, and still changed its step 5 to 9 times in a run.

One run on the reference cluster had little steal time, and so shows no gain. It showed two faults of the first form:

- A node went from 10% to 55% steal time at once, and had no partitions only 1.1 s later. Late input and late timers each needed their own 300 ms, and now share them.
- Relapses before the burst kept a node with 15 to 20% at step 1 for 40 s. That is unchanged: the run's best windows were those with two nodes spared.

A second run, at `f08c01df` with up to 26% steal time, had 15 step changes in its burst. In one exchange a node with 26% got all its work at once, and lost it again 0.3 s later.

## Overload

At 10 million events/s, nodes 1 and 5 saturated and lost all their work. Then nodes 0, 7, 3 and 4 did, in turns with them, and only 7.7 million were accepted.
We blamed the moved producers. But those four are exactly the nodes that write their replicas to 1 and 5, and [they waited for them](chunk-hedging.md#a-replica-that-slows-down-gradually).

Late input now costs one step per second, and the first takes only key groups and replicas. In the queue model of `SaturatedNodeTest`, 97% of the input is accepted instead of 95%, and no node is idle.
That model does not reproduce the 77%, and the change has not run at that rate.
