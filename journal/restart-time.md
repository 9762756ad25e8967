# The time to recover from a restart of all nodes

**Problem.** Run 9 of the [promise check](promise-check.md) failed: a consumer group made no progress for 32.2 s. Each power loss of all nodes stopped
producers for 12.9 to 20.9 s, of which 4 s were the JVM's start and 5 s the warm-up.

## Consumer groups

A member that closes during an outage cannot leave its group, and the next rebalance waits for its session timeout. Each new coordinator started all sessions again,
so the group needed a whole session without a change of coordinator: 6 s in the check, and 45 s with a client's defaults.

| Option | |
|---|---|
| Store a deadline | An outage would expire the live members too |
| Move the coordinator less often | It still moves when its node fails |
| **Store each member's silence, in sixths of its session** | Chosen. Regular heartbeats cause no write. A removal is now stored at once, too |

## Start-up

The strict schedule, with 8 nodes, workers and clients on **12 saturated cores**, at 1,000 to 15,000 events/s. Other work used the remaining cores. Each row is one run of 130 s
with two power losses of all nodes. The times are medians over the nodes, in seconds after the cut, and include about 1.5 s without power. The other faults fell
at different moments, so the last column is mostly noise.

| Variant | Listening | Registered | Longest stall of all producers |
|---|---|---|---|
| No merge warm-up while windows are late | 5.8 / 6.0 | 13.6 / 11.8 | 22.0 |
| The same, with two processors and the [options of small nodes](node-jvm-options.md#nodes-with-less-than-two-cores) | 7.0 / 6.1 | 13.0 / 13.7 | 33.4 |
| Resident executors help to recompute; the workers' AOT cache was still being built | 7.4 / 7.2 | 14.2 / 15.0 | 35.3 |
| The same, with that cache | 7.0 / 7.2 | 14.1 / 15.9 | 16.6 |
| The same, and an AOT cache for the nodes | 3.5 / 3.7 | 8.9 / 9.1 | 16.3 |
| The first class archive, whose builder was killed, and not replaced, until the faults had ended | 7.2 / 6.1 | 13.8 / 12.3 | 14.0 |

**On these cores the limit of 30 s does not hold.** One client waited over 30 s in the first four runs, and all producers waited 37.6 s in a run of 260 s with all kinds of faults.
The nodes' compilers took a third of all CPU time. Their low priority has little effect there, because the kernel shares the cores equally among process sessions.

- **The warm-up** ran into its timeout of 5 s, on views with long strings, while no node served. The executors' warm-up also grew with the number of tables.
- **Resident executors stood idle** in a recomputation. They are spared when the workers exceed the demand, and the demand was zero while input was refused. They now take 143 to 174 CPU-seconds per run instead of 92 to 98.
  The gain in time is below the noise.
- **The options of small nodes** were the first guess, and gained nothing.

One node on one core, three starts each in turn:

| Classes from | Listening after, s | User CPU until ready, s | |
|---|---|---|---|
| The jars | 8.6 / 2.9 / 7.1 | 6.0 / 5.0 / 6.6 | The two slow starts also spent 3 to 4 s in page faults |
| **An archive of the classes that a running node had loaded** | 1.7 / 1.8 / 2.4 | 3.2 / 3.6 / 4.9 | Chosen |
| The same, linked | 1.3 / 2.3 / 2.1 | 2.7 / 4.9 / 4.5 | Needs equal module options |
| An AOT cache | 1.5 / 2.4 / 2.4 | 2.7 / 4.6 / 4.5 | Needs a training cluster that exits |

The first version built the archive after 30 s, and only on the node that got the lock. It now does so after 10 s, and the other nodes wait for the lock in case that one fails.

## Admission after an outage

Run 10 had all of the above and **was worse than run 9**: all producers waited 60.6, 34.0 and 32.9 s. The simulator ran on the machine's other cores, and the routers measured
a median of 192 µs per event instead of 134. That does not excuse it, and the rehearsals above had shown the same pattern, which we had put down to their cores.

| Cause | Change |
|---|---|
| After a refusal no table has recent input, so the mean cost of a record was 0, and producers' buffers were admitted without limit. One node took 25 s of backlog under a limit of 3 s | Each batch counts at its own table's cost |
| Even a backlog within the limit was about 77 CPU-seconds in all, which the next failure recomputed on cold nodes | A third of that limit, for 10 s after windows were too late |
| Workers left while the backlog got later, because on busy hosts they did not look busy | Without arrivals, the backlog alone sets their number |
| [False verdicts about links](unstable-links.md#wrong-guesses) added recomputations | More evidence before a fence |

These changes were tested only together, in run 11, on an otherwise idle machine. **It still failed**: all producers waited 30.2 s, and one client 45.1 s. That is worse than
run 9, so only the gain for consumer groups is shown. Not tried: accepting input while old windows are recomputed, keeping finished lanes when their node fails, and an AOT cache for resident executors.

A resend backoff for answers from spill files was also tried. It made three simulator seeds miss their progress limit (90002648, 90037912 and 90045348), because an owner
that drops an answer for lack of memory asks again at once. It was removed.

## Cost without faults

`benchmarks/run --lead 8 --hold 12 --tail 5`, two runs of each commit in turn. `ed625c5` had a burst p99 of 531 / 420 ms at 44.1 / 44.4 CPU-seconds per million events, and
`f1f7a89` had 446 / 376 ms at 44.8 / 42.2. A longer run of `f1f7a89` had 425 ms. The ranges overlap. Both miss the goal of 200 ms by far: the same machine had needed only 33 CPU-seconds
for the old code a few hours earlier. Such drift may also be part of the difference between runs 9 and 11.

## A power loss at 3 million events/s

The reference cluster, `counts` with a 1-minute view, one power loss per run. The times are seconds after the cut, and include 1 s before the processes start.
Each group of rows shared its hosts, whose processors differ by a factor of two. These changes missed the limit of 8 s; the [next section](#the-producers-backlog) continues.

| Hosts | Variant | Leader | Last node registered | Latest window | Longest acknowledgement |
|---|---|---|---|---|---|
| A | Before | 5.0 | 8.9 | 9.9 | 18.0 |
| A | 1 to 3 | 4.3 | 6.4 | 10.0 | 14.1 |
| B | 1 to 5 | 5.4 | 7.5 | 9.5 | 13.8 |
| B | The same, with C2 at normal priority | 4.3 | 6.9 | 6.6 | 12.1 |
| B | The same as the first, with `-XX:Tier3DelayOn=1 -XX:Tier3DelayOff=0` | | | 7.6 | 12.4 |
| C | 1 to 6 | 5.1 | 7.9 | 10.3 | 15.3 |
| C | 1 to 4, and 6 | 4.4 | 5.2 | 10.2 | 13.8 |

| | Change | Its own effect | |
|---|---|---|---|
| 1 | A snapshot every 2,048 entries instead of 8,192 | Election and replay took 0.7 s for 1,194 entries, instead of 1.4 for 6,275. Decoding the snapshot took the difference here, because the old run had none yet; an older cluster always has one | Kept |
| 2 | One encoded state for all nodes that wait for one | The last node had its state 0.4 s after the leader's start, instead of 3.7 | Kept |
| 3 | Chunks are indexed beside the class loading; the other commands' options and the JVM's metrics are not set up first | Two nodes listened after 1.4 and 1.8 s, instead of 2.1 and 2.2 | Kept |
| 4 | For 30 s after the voters resume, no node counts as slow | No change of leader instead of three, and all eight nodes have work instead of six. No gain in the latest window is shown | Kept |
| 5 | Warm up from the catalog on disk, before the node joins | Executors were ready 0.3 s after the registration instead of 1, but the voters decoded their snapshots half as fast | Removed |
| 6 | Hold Metadata requests until the node serves, because a disconnected Java client reconnects without a backoff | None: the Kafka loop still took 40% of a core | Removed |

The two JVM options had one run each, and cannot be told from the noise.

We had guessed that the replay was the cause. It is the CPU: on the slower hosts no core is idle from the start until 10 s later, and the compilers take about half of
the JVMs' time. The cluster accepts 1 to 2 million events/s for its first 5 s, and 5 to 7 million after that, so the oldest acknowledgement keeps aging after service has returned.
The last window before the cut waits 4 to 5 s after the registration: shards for a late node start late, behind the producers' backlog. Not tried: refusing input until that window has committed.

## The producers' backlog

**Method.** The reference cluster, `counts` with `products_per_60_s` at 3 million events/s, and `kill-nodes` every 20 to 28 s, with a restart after 1 s. SIGKILL keeps
the page cache, which a power loss does not. Each restart of a run used another variant. A temporary build logged each thread's CPU time and each batch's outcome.

| Cause | Evidence | Change |
|---|---|---|
| Clients reconnect in a loop while no node serves | The Kafka loop took 0.4 to 0.5 of a core during the election | 1: refuse connections until the node has registered |
| The backlog arrives at once, and its replication outlasts the clients' timeout of 1 s | The first chunks took 0.5 to 2.1 s, and 2 to 4 million events were sent again | 2: hedge only the oldest 3 MiB; 3: open the data channels before registering |
| The recomputation reads chunks over the same connections | By reading the code | 4: recompute where the chunks are stored |
| Six C2 threads per machine, in the node and its two executors | The compilers took 1.5 to 1.8 of the JVMs' 2.6 to 3.3 cores | 5: one C2 thread per JVM; 6: less inlining in resident executors; 7: no profiling in the node while C2's queue is long |
| The load generator's heap grows from 6 to 10 GB or more | The generators stood still in the kernel for up to 4 s | None, so the acknowledgement times include it |

| Hosts | Variant, in run order | Latest window, s | Longest acknowledgement, s | Million events accepted 6 s after the fault |
|---|---|---|---|---|
| D | Before | 8.4 | | 0.3 |
| D | C1 alone in all JVMs | 7.2 | | 2.8 |
| D | 6, and the node with C2's default thresholds and traps | 8.1 | | 0.4 |
| D | 7, also in the executors | 8.2 | | 0.5 |
| E | 1 to 4 | 6.7 | | 3.4 |
| E | Before | 7.3 | | 2.2 |
| E | 1 to 6, and C2's default thresholds | 5.7 | | 7.9 |
| E | 2 to 7; connections wait in the accept queue; `nice` 19 for C2, 5 for C1 and 6 for the executors | 5.5 | | 9.6 |
| E | 1 to 4 | 6.4 | | 2.6 |
| F | Before, first and third | 7.0 / 6.5 | 8.4 / 8.2 | 2.5 / 3.1 |
| F | **1 to 7** | **5.5 / 5.5 / 5.6** | **7.3 / 7.3 / 7.8** | 7.4 / 6.8 / 7.3 |

On D one of six generators lost 60% of its CPU to steal time and never caught up. The run on E timed out in the row check, so its windows are the unchecked commit
times from the nodes' logs. D and F were exact. E and F had seven generators and little steal time.

**The limit of 8 s holds on F, with little margin.** The old code was also much faster there than on A to C, so acknowledgements probably still miss it on slow hosts.
Changes 1 to 4 were measured only together, and so were 5 to 7. More events are sent twice than before, 4.5 to 5.9 million instead of 3.4 to 3.8, because the first
chunks still outlast the timeout. After the recovery, a node's executors took 212 / 215 / 181 ms per second instead of 207 / 205, and on E 194 / 199 instead of 187.

- **Wrong guess: admission.** No batch was refused for the backlog. On E the memory reservations refused up to 3 million events, once most of the backlog had arrived.
- **The lower priorities** had one run, and would also apply without a fault, where they can [delay safepoints](node-jvm-options.md#nodes-with-less-than-two-cores). A connection in the accept queue of a node without a quorum would hold its client.
- **An AOT cache recorded by a running node** stops it for 2.9 to 3.4 s in `AOT.end_recording`. Its gain was not measured.
- **Three two-core nodes on one shared machine** showed the same causes, but the old code's latest window ranged from 8.2 to 12.6 s, which hid every difference.

Without a fault, three nodes on nine cores of a shared machine ran `counts` from 20,000 to 200,000 events/s, in turn. The burst p99 was 599 / 263 / 180 ms at `2d387ac`, and
138 / 257 / 100 with 1 to 7 and the commits between. The reference burst was not measured again.

On a quiet machine, `41b38ec` and `e1e68c2` ran in turn. `counts` at 800,000 events/s cost 2.35 / 2.11 / 2.09 and 2.32 / 2.06 / 1.96 CPU-seconds per million events.
Beside it, a `fraud` burst to 270,000 events/s on three nodes had a p99 of 122 / 98 / 82 and 117 / 87 / 84 ms.
