# The delay of long windows on one core per node

## The problem

`benchmarks/run --workload sellers` gives each of eight nodes one core. We ran it from 40,000 to 600,000 events a second, with a burst of 25 s, on an idle machine with 32 cores.
That is too short to fill the windows of 5 and 10 minutes, so only `show_audience` came near expiring steps.

| Milliseconds | `counts`, one run | `sellers`, two runs |
|---|---|---|
| Burst p50 | 73 | 137 / 152 |
| Burst p99 | 130 | 194 / 223 |
| Mean `merge` | 7 | 38 / 44 |
| Mean `result_commit` | 15 | 35 / 40 |
| A node's core in use | 45% | 49 / 54% |

The nodes are not short of CPU time: the state threads took 3 to 4% of a core, and the merges under 2%. But all of it falls into the 100 ms after the end of a step.
By a profile, only 107 of 380 samples of the state threads finish the step. The others add its pane and prepare the next step, on owners and standbys, while the rows are replicated and committed.

With the joins and their two keyed tables, three later runs had a burst p99 of 436 / 290 / 288, and a mean `merge` of 82 / 72 / 81. In the first, the window at the onset took 369 ms.

## What to try

A replica for which no merge waits could pause for the first quarter of a step, and at most 200 ms. That would move over two thirds of the state's work out of the way, and a standby would have
one more pane to add when it takes over. A draft passed 40 seeds of the simulator, but its gain was not measured, so it is not in the product.
