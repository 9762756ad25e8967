# Resident executors on a saturated node

**Problem.** With `sellers` at 3 million events/s, the reference cluster's nodes were 13 to 21% idle, and their resident executors ran for 0.51 cores and waited as long for one.
The worker hosts were 87% idle. The mean event waited 290 ms for last tasks.

An event cost 1.8 µs, so a node's demand of 0.7 cores was below the local capacity, which was half of its cores and never less than 1.2. Only peaks of the rate launched workers.
They retired after 2.5 s, so every launch paid for a cold JVM. While they ran, the resident executors were spared only from plans above 1.6 cores.

## Options

| Signal | Verdict |
|---|---|
| The resident executors' slowdown, without the lower bound | Their capacity would have been 1.0, still above the demand. Spared executors also measure nothing, so the plan would flap |
| The node's own CPU time | It misses the network's 1.05 cores and the steal time |
| The main loop's wait for a core | 1.1 times its run time here and 0.4 under `fraud`, but a healthy one-core node has 0.5 to 2 |
| A lower priority for the executors | It frees nothing: their work is on the critical path too |
| **The load of the node's CPUs, from `/proc/stat`** | Chosen. The executors and C2 run with a lowered priority, so their time has its own column. The rest hardly changes when the tasks move, and rises a little by their messages, which is a hysteresis |

A node's headroom is 80% of its cores less that load, and at least 5%. Only its own demand is compared with it, so a starved node that has lost its partitions launches nothing.
Under a cgroup quota on an idle host the headroom looks large, and the fixed capacity applies as before.

Workers on the node's own CPUs would only add messages and a JVM's start. So a launcher reports its CPUs, and the headroom counts only if one has others.
Comparing the two hosts' loads instead would flap, because the workers raise their own.

## Cost

A starved node can now have a worker at normal load. One worker for a demand of 0.3 cores also runs for more than twice its tasks' CPU time.

## What is shown

`SaturatedRouterTest` has the rule in virtual time. One real node on a contended core moved `sellers` to a worker at 5% headroom, and retired it 3 s after the burst. **No alternating run has measured the gain in delay.**
