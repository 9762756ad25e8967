# Nexmark

Nexmark is a workload that we did not choose, so it shows which SQL is missing and what untuned queries cost. Before event time, joins and materialized views, one query had an equivalent rewrite.

## What counts as unchanged

The goal was 12 of 24 with their meaning unchanged. Ten met it at first, and [updating views](updating-views.md) added q15 to q18.

| Option | Result |
|---|---|
| q10 as unchanged | No: its subject is the file sink |
| q15 to q17 as a `TUMBLE` of a day | The same final rows, but nothing until midnight, so no run could check them |
| q15 to q17 as a `CUMULATE` | Each step equals Flink's table at that event time, but it drops late events, and q17 repeats every auction of the day in each step. They remain for the comparison with Flink |
| **q15 to q18 as updating views** | The suite's queries. Each second's rows bring a subscriber to Flink's table for the same input. They were not run on Flink |
| q3 and q20 with a keyed table | Other rows. Of the bids, half go to a hot auction and half to the last hundred, which are 0.2 s old at 10,000 events/s. A join sees the table of 1 to 2 s before |
| q4, q9 and q19 in a window | Other rows: an auction that spans a bound has two winners, and the originals retract rows |

One feature, a join of two streams with state, is in six of the eight missing queries. Three of the eight also need retractions.

## The check

| Option | Result |
|---|---|
| More views in the existing load | Its rows are a packed key and three numbers, its windows are by arrival time, and its generator has one kind of event. Nearly every class would have got a second mode |
| **A subcommand that shares the schedule, the clients and the offset checks** | Rows of any shape are compared as 64-bit digests. A missing row is printed, but a wrong one only has its position |

Flink SQL runs the same script and is exact against the same oracle, which checks the oracle and our reading of the functions. The first run was exact on both systems, and no function was missing.
An event's time is the present, so one run takes only one branch of q14's `CASE`.

## The first timing

The figures are in [the manual](../docs/nexmark.md#beside-flink). Each run had its own seed, and nothing was tuned on either side.

- Without windows, Spillway takes 0.36 of Flink's CPU. Its delay is the wait for the end of the second, plus about 100 ms. A `TUMBLE` of 0.1 s should shorten that, but was not measured.
- With windows it takes 0.7, which misses the aim of half, and its median row comes about 0.4 s later. Unmeasured suspects: q7 makes a group of every bid, q5 computes its `HOP` twice, and event time adds a collector of 200 ms.
- On three nodes, all 15 queries were also exact in one run with a burst of four times, and in one with a killed leader and a node paused for 6 s.
