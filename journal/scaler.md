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

These figures are from before the changes of the next section. The cost ratio needs a demand above
about one core per router, and hosts that are not oversubscribed. Three real nodes at 0.8 cores each,
on a machine whose load average was 38 to 110, had ratios of 5.4 and 3.6.

## Cost, collapse and false launches

Runs on eight machines showed three faults: single nodes launched 7 to 9 workers at normal load, the
last worker left after up to 14 s, and a node that caught up had all four cores busy.

| Cause | Change | Effect in virtual time (4 cores, 18 s burst, median of 11 seeds) |
|---|---|---|
| The sticky partitioner moves producers between nodes, so one node saw 40,000 records/s for 100 ms instead of 25,000. The Poisson model had no such noise | A rise must also show in the cluster's committed rate, which that noise does not affect, or need 80% of the capacity | First launch unchanged at 165 ms; the worst seed went from 230 to 170 ms |
| Any release followed by a launch extended the hold to 9 s for the rest of the burst. Killed workers and a fence did that too | Only the first second of a repeated burst is held longer. The hold is 2.5 s, on a 1 s mean instead of 2 s | Last worker gone after 3.4 s; before, 4.8 s, and 10.8 s (worst 19.7) after a kill or a second burst |
| The end of a burst counted as a stall, whose deficit hid the next burst | The deficit is dropped when the baseline falls | A ramp 4.5 s after a burst is detected after 325 ms instead of 1,235; worst slice 6 ms instead of 325 |
| Resident executors took 1.6 of the node's cores whenever the workers were busy | They get only repeated attempts while enough workers are ready, and the target utilization is 60% instead of 70% | None, as the model has no contention |

The one-machine profile, on a machine that ran nothing else, with every worker killed 15 s into a 25 s
burst. Commits `b16d088` and `29050c9` in turn:

| | Before | After |
|---|---|---|
| Worker-seconds per task CPU-second | 2.73 / 2.62 / 2.69 | 1.90 / 1.93 / 1.92 |
| Last worker gone after, s | 11.1 / 11.1 / 19.9 | 3.6 / 3.6 / 3.7 |
| p99 of the first 10 s, ms | 867 / 225 / 390 | 227 / 480 / 628 |
| Windows over 500 ms after the kill | 2 / 1 / 2 | 3 / 3 / 4 |

**Sparing the resident executors made the recovery slower here.** The burst needs 13.5 of the 18
worker cores, the routers launched up to 34 workers, and each start costs about 0.5 CPU-seconds. More
workers added no capacity, and the resident executors were a third of what was spare. Launchers now
report their cores. A router launches its headroom only within its share of them, and spares its
resident executors only if that share is large enough.

That limit was not timed against its parent commit. On eight machines with 160 worker cores, commit
`6afde5d` used 1.94 worker-seconds per task CPU-second in a 25 s step, and collapsed after 3.7 s; the
same step on `fa5ae01` had 2.18 and 14.1 s. Each is one run, with different faults and machines. False
launches are not gone: another run launched 7.5 s after its first event, while the nodes were still cold.

A demand that varied around the local capacity still counted as repeated bursts, and two of three real
nodes collapsed after 9 s. The demand must now fall to 40% of the previous burst in between.

## The first cost estimate

A one-core node launched two workers 0.7 s into normal load, with an estimate of 150 µs per record instead of 21; [another](cold-nodes.md) had 386 µs.
The warm-up's cost counted as one record, so the first task alone set the estimate. We did not log that task, and assume that it ran cold code.

| Option | Verdict |
|---|---|
| Count the warm-up as 100 ms of ordinary samples | Not built. A sample weighs at most 40 ms, so input that costs 100 times the synthetic one would get about 25 oversized tasks |
| **Count it as 300 ms, less the whole CPU time of each task so far** | A first task of 400 records at 386 µs, or 1,000 at 150 µs, leaves the estimate below 42 µs. One task of 300 ms removes the warm-up's weight |

The launch was too rare to compare real runs, so `RoutedPlanTest` is the evidence.

## The limit after a restart

The [promise check](promise-check.md) saw 27 workers under a limit of 16, and 14 on one node. A node that is briefly alone has the whole limit as its share.
When the others returned, it kept its pending launches, and they launched their shares before its workers had retired. `ScalerTest` reproduces both.
A router now cancels launches beyond its share, and subtracts the other nodes' reported workers from the limit. The restart was not repeated with real nodes.

Dividing the limit among all members, live or not, would need no reports, but would leave a dead node's share unused when it is needed most.
Workers that move from a lost node can still exceed the limit until their new router retires them.

## Timeline of a step

Three real nodes with one core each and four worker cores, on a machine with a load average of 25.
Milliseconds after the step, in the first burst after the nodes' start:

| Event | ms |
|---|---|
| Launch decided | 115 to 145 (70 to 105 in virtual time) |
| Request at the launcher | 2 to 9 later |
| Spawn | after the injected 100 to 300 |
| Spawn call returns | 7 to 18 later |
| Connected | 470 to 900, with six starts on four shared cores |
| Asks for work | 650 to 1,070 |

**Wrong guess:** that cold code on the node matters. The first launch decision took 8 to 9 ms of CPU
against 1 ms in the second burst, and a worker's hello 0.3 to 0.9 ms in both. The resident executors
keep the rest of the path warm, so we added no warm-up. The time is in the injected delay and in the
[worker's start](worker-start-up.md).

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
- **Other triggers, to shorten the onset.** In the model of [close-to-commit.md](close-to-commit.md#the-slowest-nodes-last-tasks), with workers that connect after 600 to 800 ms
  and start at half speed, a router's worst window was 263 ms (median of 200 seeds). Taking its share of the cluster's rise from 30 s instead of 2 s gave 258,
  following the rise at 40% of that share instead of 70% no more, and extrapolating for 4 s on top of both 242. The first launch stayed at 140 ms. The onset depends on the
  workers' start: with warm speed, 300 ms more of it raised the worst window from 51 to 152 ms.
