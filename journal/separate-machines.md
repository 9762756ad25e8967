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
