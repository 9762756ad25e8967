# The scaler

**Problem.** A worker is useful about 0.6 s after the decision to launch it, and the ramp takes 2 s.
So the scaler must act on a slope, yet never at normal load, where arrivals are noisy and stall.

**Method.** The production router in virtual time (`RouterFixture`): one node's share of `fraud` as
Poisson batches of 16 records on average, 18 µs per record, workers ready after 300 to 500 ms. It has
no CPU contention, so its delays are lower bounds. "4 cores" is 25,000 to 375,000 records/s with a
local capacity of 1.6 cores; "1 core" is 5,000 to 75,000 with 0.5.

## Detecting a rise

Time from the start of the ramp to the first launch (median / worst of 41 seeds), false launches in
an hour of normal load, and launches after 50 stalls of 400 ms.

| Threshold, window | 4 cores: ms | false | stalls | 1 core: ms | false | stalls |
|---|---|---|---|---|---|---|
| 1.4 x baseline + 3 deviations, 120 ms | 175 / 230 | 0 | 0 | 220 / 300 | 4 | 10 |
| 1.2 x + 3, 120 ms | 145 / 230 | 4 | 4 | 195 / 300 | 66 | 22 |
| 1.1 x + 3, 120 ms | 140 / 185 | 29 | 12 | 190 / 300 | 127 | 31 |
| 1.2 x + 4, 60 ms | 125 / 210 | 15 | 11 | 145 / 255 | 151 | 36 |
| 1.3 x + 5, 60 ms | 150 / 240 | 0 | 0 | 220 / 365 | 29 | 14 |
| **First row, and 45% of the local capacity in use** | 175 / 230 | 0 | 0 | 280 / 385 | 0 | 1 |
| Fourth row, and the same floor | 135 / 210 | 1 | 5 | 235 / 365 | 2 | 8 |

The goal was 100 ms. It holds for a step, but **not for the ramp**: after 100 ms the ramp has only
reached 1.7 times the baseline, and every setting that reacted sooner also launched at normal load.
The worst window differed by at most 13 ms between these rows, because the resident executors cover
the first 350 ms of the ramp anyway. We chose the row without false launches.

## Result, for a burst of 60 s (median / worst of 11 seeds)

| | First launch, ms | Launches | Last task after the close, worst, ms | Last worker gone after, s | Worker-seconds per task CPU-second |
|---|---|---|---|---|---|
| 4 cores, ramp | 160 / 205 | 10 / 11 | 6 / 8 | 4.8 | 1.60 |
| 4 cores, step | 90 / 105 | 11 / 11 | 102 / 211 | 4.8 | 1.60 |
| 1 core, ramp | 270 / 360 | 2 / 2 | 6 / 7 | 4.6 | 1.62 |
| 1 core, step | 80 / 100 | 2 / 2 | 6 / 74 | 4.6 | 1.62 |

The cost ratio needs a demand above about one core per router, and hosts that are not oversubscribed.
Three real nodes at 0.8 cores each, on a machine whose load average was 38 to 110, had ratios of 5.4
and 3.6.

## What failed

- **Extending the hold time only after a full collapse.** Ten bursts of 600 ms, 4 s apart, never
  collapsed fully and caused 78 launches for a peak of 11 workers. Any release now counts.
- **Extrapolating against the collapse threshold.** While workers ran, noise at normal load probably
  renewed the hold time: one real node collapsed after 18 s. A rise is now compared with the full
  local capacity.
- **Collapsing at 70% of a capacity that a busy node could lower to 60%.** On separate machines, a
  normal load of 0.7 cores kept four workers for ever. The shares are now 85% and 75%.
- **Treating every backlog as a lack of workers.** With saturated nodes the cluster grew to 350
  mostly idle workers, replacing those that seemed stalled. The backlog term now needs workers that
  are 70% busy, and only a quarter of the workers can be under replacement.
- **Tasks of 20 ms.** On separate machines a packet costs the node about 100 µs. Tasks are now 40 ms
  and shrink later, which gives 198 tasks a second per router at peak.
