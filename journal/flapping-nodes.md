# A slow node that flaps

**Status: open.** Two changes end the flapping in the simulator. Runs on one machine showed no clear gain in delay, so neither is in the product.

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

## Options

1. **Hysteresis.** While a node is slow, the margin of `stallPercent` is 10 points instead of 30.
2. **Backoff.** From the second loss of its work within 5 minutes, a node must not be slow for 8 s, and then for 16, 32 and 64 s. The wait ends at a restart,
   under overload, and when too few nodes remain. A node that is slow now is spared before one that only waits.

## In the simulator

Five nodes. One runs for a mean of 13 ms, and then stalls for a mean of 30 ms if it has work. The table counts how often its work returned, for each seed.

| The node without work | Before | Hysteresis | Both |
|---|---|---|---|
| Stalls for a mean of 9 ms; 60 s | 13 / 15 / 16 / 15 | 0 / 0 / 0 / 0 | 0 / 0 / 0 / 0 |
| Does not stall; 80 s | 25 / 25 | 20 / 20 | 4 / 4, after 3, 11, 19 and 35 s |

The hysteresis delays a first return from 2.2 to 3.2 s. The backoff was not measured alone. With both, 1,000 new seeds passed.

## On one machine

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

## Wrong guesses

- We expected injected stalls to make the worst node flap as on separate machines. Its work returned at most twice in a run of the second profile, against 17 times there.
  Stopping a whole process is more visible to its timers than steal time on single CPUs. So only separate machines can decide this change.
- We expected the worst node to cause the step changes. In the first profile, mildly stalled nodes caused most of them, and the backoff does not stop that:
  when another node becomes slow, a waiting one gets all its work back at once.

## Not tried

At 10 million events/s, overloaded nodes counted as slow. The likely signal is the age of their uncommitted input, which depends on their load.
It is also the only signal for a slow link to the replicas, so it cannot simply be removed.

The code of both changes, with `StallingNodeTest`, is commit `ac0c0ffb`, which `e227dbfe` reverts.
