# The independent promise check

The testkit and the simulator were written together with the product, and no test of real processes lost
unsynced writes. [The check](../docs/promise-check.md) was written from the requirements and the documents,
apart from the product, and ran on separate machines that can lose power.

## Design

**Identify each event, not only totals.** With sums per product, a lost event and a repeated one can cancel,
and an unknown outcome makes the expected value ambiguous. A row per event would be 20 million rows for each of
11 readers. A request of 60 events with one power of two each needs one row: the sum has as many bits as the
count only if no event repeats. The other views are then compared exactly, unknown outcomes included.

**Make events expensive, not many.** Eight UDF calls cost about 170 µs per event, so 60,000 events/s needs
workers. The history of nine minutes is 66 MB and is checked in 31 s. The check therefore says nothing about
faults at 3 million events/s.

**Read each node directly.** A stock consumer goes to the partition's leader whatever its bootstrap address,
so "the same bytes on every node" needs raw Fetch requests.

The limit of 30 s without progress was set before the first run. No check changed between runs 1 and 7.

**Leave most slices without a bad event (from run 5).** A slice with a dead letter has no speculation. With one bad
event in 1,000 and 7,500 events/s per node, nearly every slice would have had one by its last 70 ms, and the check would
have passed with little use of that code. This was found by reading, and the old workload was not measured. Now every fourth run
of 2,000 requests has one in 250. Run 6 started 41,610 speculative chunks and used 37,117. One HTTP request in 20 is also
sent twice at once, so that both copies can be aggregated before the sequencer calls one a duplicate.

**Stop the process first, then cut the power (run 6).** A power loss cannot be timed to a snapshot, which takes
milliseconds and came every 73 s. Each machine therefore polled its Raft directory every 0.5 ms and sent SIGSTOP
to its node when a new file appeared; the power loss followed 4 s later. That caught five voters with an empty snapshot
file, three with an empty checkpoint beside the old one, and three just after the old checkpoint was deleted. Two more
power losses came after `ADD_LEARNER` and before the promotion.

## Runs

A schedule injected the faults of machines, disks and the network. Each machine also killed, paused and changed
the clock of its own processes at random: a node once in 70 s and the leader once in 14 s (110 s and 25 s in
run 1). The counts omit what a replaced machine had injected before it was destroyed.

| Run | Commit | Load | Faults | Power losses of all nodes | Events | Longest stall of all subscribers | Outcome |
|---|---|---|---|---|---|---|---|
| 1 | `f307601` | 560 s | 125 | 1 | 23.8 million | 8.9 s | Passed |
| 2 | `e50a6c6` | 510 s | 141 | 6 | 20.7 million | 25.5 s | Passed |
| Control | `e50a6c6` without `fsync` | 60 s | 1 | 1 | 2.3 million | 36.6 s | 11 checks failed; 547,723 events missing |
| 3 | `4309e7b` | 330 s | 72 | 5, each erasing one disk | 12.9 million | 44.4 s | **`RECOVERY` failed** |
| 4 | `d6eb6a5` | 560 s | 149 | 5, two erasing one disk | 21.3 million | 20.0 s | Passed |
| 5 | `151cab5` | 560 s | 151 | 4, two erasing one disk | 22.7 million | 13.3 s | 16 passed; **`RECOVERY` failed, by a deployment error** |
| 6 | `b9bcf99` | 1,060 s | 205 | 7, one erasing one disk | 45.6 million | 13.7 s | Passed |
| 7, [on one machine](#run-7-on-one-machine) | `7cb9543` | 720 s | 204 | None; 4 kills of all nodes | 18.3 million | 13.5 s | Passed |
| 8, [with power loss](#run-8-power-loss-on-one-machine) | `6583ae6` | 660 s | 189 | 7, three erasing one disk | 11.9 million | 14.9 s | **Does not count**: it passed a schedule that had been made milder |
| 9, [strict again](#run-9-the-strict-schedule) | `ed625c5` | 660 s | 209 | 8, two erasing one disk | 11.4 million | 15.9 s | **`RECOVERY` failed** |
| 10, [same seed](#run-10-the-same-seed-after-the-fixes) | `2c8a48c` | 660 s | 210 | 7, two erasing one disk | 9.3 million | 25.9 s | **`RECOVERY` failed**, and so did the stall limit of `LARGE_STATE` |
| 11, [same seed](#run-11-a-bounded-backlog-on-an-idle-machine) | `ac073f9` | 660 s | 216 | 8, two erasing one disk | 10.8 million | 17.1 s | **Both failed again** |

No run of the real product lost, repeated, reordered or changed anything.

In run 5, the installation was overwritten 520 s into the load with the files for run 6, which lacked the third-party jars.
Two nodes that were killed afterwards could not start (`NoClassDefFoundError`), nor could new workers. The one violation is that
one of them was not ready 60 s after the load. Both became ready once the jars were back. Run 6 repeated the random faults on the later commit.

Two rehearsals had 6 nodes, their workers and the clients on 4 and 6 shared cores, where a JVM took up to 15 s to start. Both
failed `RECOVERY`, with stalls of up to 61 s in which tasks kept finishing at a small part of their normal rate. In the first, the recorder gave up
on its producers and ended before their last windows were published, so it also reported `NO_LOSS`. The missing requests that
were looked up had been acknowledged 55 s after the recorded horizon. After such a timeout, `NO_LOSS` therefore does not prove a loss. The same chain of erased disks on
separate machines caused no stall of 5 s.

What run 6 showed of the new mechanisms, from status samples about a second apart:

| Fault | Observed |
|---|---|
| 12 disks erased in 77 s, each as soon as all nodes were ready | All were ready again 6.3 to 7.6 s after each kill, including a restart delay of 2 s |
| Rolling SIGTERM of 6 nodes | 5.4 to 8.6 s per node |
| Six clocks of eight set back by 2 minutes | Windows kept closing, and the cluster's time lost 6.7 s in 69 s |
| A disk at 60 operations per second in a burst | Its node began to give work away within 3 s, had none after 9 s, and had all again 32 s after the fault ended |

## Run 7 on one machine

Separate machines were not available, so this run has no power loss, slow disk or wrong clock. The fault seed was 70108. Of 91 node faults, 41 were aimed at the leader.
The rate and the worker limit were chosen before the run, to fit 18 cores. No limit of a check changed.

| New since run 6 | How it met the faults |
|---|---|
| Results of several chunks, HTTP pages | A top-6,000 per partition with 768 incompressible bytes per row. 13 faults hit the usual owner of a large result, or all nodes, 50 to 450 ms after its window's end. Whether one fell between two chunks is not observable |
| Two-stage top-k | That view, and a top-20 of ten partitions with 1 s windows |
| Trials and rejection | A key that reserves 80 KB per record, in 1,070 batches of 2,000 events. Another 39 had 160 MB of real state, and got 413 |
| Dead letters in several groups | The recorder's malformed events, sent to all nodes |
| Reorder buffer | About 2,000 `NOT_LEADER_OR_FOLLOWER` answers. No metric counts held batches |
| Suspended merges | **Not at all** |

As a control, removing one acknowledgement from a history of the second table caused 15 more violations.

Two further runs tried to suspend merges, with 384 MiB heaps that distinct keys of 1,000 bytes kept at the memory limit. Six kills of two nodes of five suspended none.
Four kills of five nodes of eight suspended one. All 2,123,000 and 1,452,000 rows were exact. So that code rests mostly on the simulator.

Two rehearsals of 70 and 75 s on `d2b6e4d`, with 8 nodes on 6 cores, **failed `RECOVERY`**: one client waited 39.9 and 32.9 s, and in the first a client of the second table waited 32.0 s.
The other checks passed. A node took up to 20 s to start, the base rate of 300 events/s left an HTTP producer 24 s between requests,
and trials of oversized batches held back windows (see below). Run 7 kept those batches.

In place of a power loss, the changes to replication, storage and transport since `506d1e4` were read. The replicator, Raft and the order of write, sync and
acknowledgement are unchanged. Each chunk of a result is proposed only when it is durable, and is checked for a stale replica. A write that a full queue drops is not confirmed.
Held and measured batches go through replication like new ones. Nothing was found that weakens two synced copies before an acknowledgement.

## Run 8: power loss on one machine

Results of several chunks, trials and spilled lanes had never met a power loss. The fault seed was 80108. The load and the schedule were fixed beforehand, and the run was not repeated.

| Fault | Means |
|---|---|
| Power loss | SIGSTOP, removal from the bridge, `EXT4_IOC_SHUTDOWN` without a log flush, SIGKILL and a new mount |
| Partitions, packet loss | nftables in each node's network namespace. The kernel had no netem |
| Clocks, slow disks | A preloaded library that changes `clock_gettime` and delays `fsync`, `fdatasync` and `pwrite` |

| Table | Purpose |
|---|---|
| 100 keys of 8,000 bytes, 20 s windows | Ten requests in a row go to one node, so its lanes hold up to ten times the state of its unit. Four power losses of all nodes came 15 s into a window |
| Top-12,000 with 768 hexadecimal digits per row, 5 s windows | A full result has at least 4.6 MB. Power losses of all nodes or of the owner came 50 to 450 ms after a window's end. Whether one fell between two chunks is not observable |
| A partitioned top-20 whose key reserves 80 KB | A trial for each of 765 batches. Another 16 had 160 MB of real state |

The control had 3 nodes and one power loss. Without `fsync`, each disk lost 1.7 MB, 31,853 of 177,180 events were missing, and 13 checks failed. With it, all passed. In run 8, files were shorter after 5 of the 70
shutdowns that kept the disk, by 29 MB in all; lost overwrites were not measured. Removing one acknowledgement per table made the second oracle fail for all three readers of each view.

Two things changed in `promise-check` before the run, and no limit did:

- **A refused retry of a stored request is now a violation.** The guarantees promised it, and no check of a history covered it. Run 8 had 2,958 repeated acknowledgements and no such refusal.
- **Every 200th request has a bad event.** The 6,000 requests between two runs of bad events could take 24 s at the rate of run 7. Readers of `dead_letters` then had nothing to read, and `RECOVERY` counted that as a stall.
  That may explain the 28.8 s of run 7.

Three rehearsals shared 6 saturated cores with another job. **All three failed `RECOVERY`**, and passed the other checks and the second oracle's comparison.

| Commit | Nodes | Longest stall of all producers; of one client | It contained |
|---|---|---|---|
| `2696745` | 3 | 31.4 s; 67.3 s | A power loss of all nodes with a backlog, during whose recovery other faults continued |
| `5b773dd` | 3 | 29.8 s; 63.2 s | The same, and a second power loss. The base rate left an HTTP producer 24 s between requests |
| `5b773dd` | 8 | 46.5 s; 99.9 s | The same, once. Resident executors were not ready 20 s after their nodes, so five nodes gave up their incarnations |

After the first, the schedule was changed to hold back faults during a long outage, and to cut the power of all nodes only while they accept input. That is milder than run 6, and a failed fault test calls for a fix of the system, so run 8 shows nothing about `RECOVERY`.
In run 8 the cores were over 95% busy in 15% of the samples during bursts, mostly while nodes started.

## Run 9: the strict schedule

The fault seed was 90108, and the load that of run 8. Three things changed before the run:

- **Both waits of run 8 are gone.** The rehearsals also had no node fault until 8 s after all nodes were ready again, whereas run 6 had them in any state. Each power loss of all nodes
  is now followed by a kill, SIGTERM or pause 1 to 11 s after the restart.
- **The bad event in every 200th request is gone.** It put 2.3 bad events a second into each burst, whose slices last 0.5 s, and a dead letter turns speculation off in its slice. The loss of coverage was calculated, not measured.
- **A reader of `dead_letters` stalls only while it has something to read**: from the acknowledgement of the oldest bad event that it has not received, or from the first attempt if there was none.
  This was written while run 9 was recording, before its result, and reviewed by the author of the product's fixes. The old check reported six more stalls, of 31 to 39 s.

The one violation was **the consumer group, without progress for 32.2 s**. These were all stalls above 8 s:

| Stalls | Cause |
|---|---|
| The group: 32.2, 24.7, 20.7 and 18.1 s | Each ended with a rebalance, 4 to 18 s after the assigned consumers had resumed. A member that closes in an outage cannot leave, and each new coordinator began its session again. The coordinator logs nothing, so this was inferred from the code |
| All producers: 12.9 to 20.9 s after each power loss of all nodes | 1.5 s without power, 4 s until the JVMs listened, 1.7 s until a leader, 5.2 s of warm-up, and up to 6 s of recomputation |
| All subscribers: 9.2 s | A leader with 500 ms per sync kept leading, and fenced a dead node 4 s late |
| All producers: 8.2, 10.0, 9.6 and 9.0 s | Further faults, while cold nodes worked off the input that had waited through an outage. In the last, a node with 30% packet loss registered 78 ms after its fence, and got lanes to recompute |

[restart-time.md](restart-time.md) and [unstable-links.md](unstable-links.md) have the fixes.

## The campaign in the repository

`promise-check/run` replaces the scripts of runs 8 and 9. With mock hosts and seed 90108, it gives run 9's 124 faults of nodes, disks, links and clocks in the same order. Their times depend on the cluster,
so the three sequences overlap differently in each run.

A comparison with the documents added `OFFSET_LOOKUP`, `RANGE_ORDER`, `RESHAPING`, the `duplicate` flag and the message of a refusal. `PROCESS_EXITS` and `LARGE_STATE` had been checked outside the repository.
The system tests' retries hid two things: deduplication concealed a refused request that had been stored, and a poison batch could get any retriable Kafka error. Both now fail the test.

Two smoke tests had 3 nodes, workers and clients on 2 cores. Every answer was exact, and **both failed**:

| Commit | Load | Longest stall of all producers; of one client | Also |
|---|---|---|---|
| `ed625c5` | 60 s | 17.3 s; 31.0 s | A false `CONTIGUOUS_READS`. The checker required a receipt of the second workload's 20 s view that was published after the last read. It now requires only the receipts for which the recorder waits |
| `d197d1c` | 330 s | 89.9 s; 160.1 s | The new rule on unstable links took a lack of CPU time for packet loss, and replaced leaders without a fault. Starved nodes have since been exempted |

## Run 10: the same seed after the fixes

Every answer was exact, but **all producers waited 60.6, 34.0 and 32.9 s**, and one client 74.7 s. Each stall began with a power loss of all nodes.

| | Run 9 | Run 10 |
|---|---|---|
| Largest backlog of a node before each such power loss | 9 to 656 ms | 0.6 to 7.7 s |
| Cost per event in the routers' logs, median of each minute | 66 to 150 µs | 135 to 205 µs |
| From the power loss until the nodes listened, median | 5.5 to 6.8 s | 5.9 to 6.9 s, with the new class archive |
| Leaders that stepped down for unstable links | None | 11 |

- **The cluster did not catch up between faults.** A power loss then found up to 77 CPU-seconds of accepted input. All input is refused until the oldest window is published, and each further failover
  repeats a part of the work. In the longest stall, the workers fell from 15 to 3 while the delay rose from 24 to 43 s.
- **The machine was probably slower.** The simulator saturated the other 10 cores throughout, and the class archive, which did load, gained nothing. The shorter warm-up may have contributed. The two were not separated.
- **The rule on unstable links blamed the wrong node** at least four times. In the longest stall, the leader stepped down and was fenced for another node's packet loss.

## Run 11: a bounded backlog, on an idle machine

Run 10 had a further cause: after a refusal, admission control counted new records at a cost of zero. `ac073f9` corrects that, admits less just after an outage, keeps more workers during a recomputation,
and needs more evidence to fence a node for its link. The other 10 cores were also idle this time, so the gain over run 10 cannot be credited to these changes alone. The campaign's 22 cores were 84% busy.

Every answer was exact, but **all producers waited 30.2 s, and one producer of the second workload 45.1 s**:

| Seconds after the power loss of all nodes | |
|---|---|
| −11 to −4 | An earlier stall of all producers. The one producer had its last answer at −12.6 s, and got none in the following 4 s, so it waited through both |
| −4 to 0 | 248,000 buffered events are admitted, while 12 workers are paused for a part of the time |
| 4.8 to 5.7; 7.8; 10.3 | The nodes listen; one leads; they register. One node is killed at 6.2 s |
| 10.5 | The leader steps down for unstable links, without a fault of any link or disk. That cost 0.1 s |
| 11 to 16 | Recomputation. The largest estimate of a backlog grows from 3.5 to 8.3 s; nine workers are paused at 12.9 s |
| 16.3 | A one-way partition of 3.4 s fences two nodes |
| 21.5; 22.8; 23.8 | The leader is killed; its successor loses power, which takes 1.7 s to notice; 18 workers are killed |
| 30.4 | Input is accepted again |

| | Run 9 | Run 11 |
|---|---|---|
| From a power loss of all nodes until they registered, median | 12.6 to 14.6 s | 7.8 to 11.1 s |
| Longest stall of the consumer group | 32.2 s | 18.8 s |
| Longest stall of all producers; the next | 20.9 s; 17.6 s | 30.2 s; 20.1 s |
| Events acknowledged | 11.4 million | 10.8 million |

Run 9's violation did not recur, and nodes restart sooner, but **producers fared worse in this sequence of node faults than in run 9**. There the power loss found almost no backlog, and 4 s of service split the stall into 15.5 and 8.2 s.
What remains is that all input is refused until the oldest window is published, and that every further failover repeats a part of the recomputation. No commit has passed this schedule.

## Run 6 in detail

On the earlier commit `b9bcf99`, all checks passed in 1,060 s with 205 faults. They did not include `OFFSET_LOOKUP`, `RANGE_ORDER` and the last three. The cluster was 8 virtual machines of 3 cores
for nodes, 3 of 7 cores for workers, and one for the clients. It had the default timeouts, `node.cores=2`,
`router.max-workers=40` and, to provoke refusals, `limits.max-delay-ms=4000`. In the first 530 s, node faults mostly came one
after another, each at a chosen state. In the last 440 s they were random and overlapped. Worker hosts failed throughout.

| Fault | Count |
|---|---|
| Power loss of all nodes, which drops unsynced writes: while voters write a Raft snapshot or checkpoint; while a voter is replaced; at other times, once with an erased disk | 3; 2; 2 |
| Power loss of one node; of all worker hosts; a destroyed and replaced machine | 2; 1; 1 |
| A node is killed and its disk erased, as soon as every node is ready after the previous such fault | 12 |
| A node gets SIGKILL; SIGTERM. Twice the leader and the node with its backups were killed within 200 ms | 18; 14 |
| A node is paused for 0.15 to 5 s; all nodes are | 24; 1 |
| Partitions of 3 to 15 s. Three are one-way, and one separates only two nodes | 7 |
| Disks at 15 to 60 operations per second; 30% packet loss | 3; 1 |
| Six clocks set back by 2 minutes, for 104 s; steps of one clock by 45 s to 1 hour; skews of up to 1.5 s | 1; 3; 11 |
| A launcher is killed; a host's workers are killed; are paused; a resident executor is killed | 48; 18; 17; 16 |

| History | |
|---|---|
| Events acknowledged | 45,607,820 |
| Requests acknowledged more than once | 12,970 |
| Requests that were always refused | 11,393, of which none was counted |
| Requests given up with an unknown outcome | 16,637, of which 321 were counted, once |
| Windows; dead letters | 4,689; 45,884 |
| Rows read over Kafka; windows read over HTTP | 10,891,643; 12,785 |
| Workers | Up to 39, and some in 95% of the status samples |
| Speculative chunks, from the nodes' metrics | About 41,600, of which 4,500 were not used |
| Longest time without progress: of all producers; of all subscribers; of one client | 17.9 s; 13.7 s; 25.5 s |

No node exited by itself. The two longest stalls of all clients each include a power loss of all nodes, so the last row is not a
failover time. Checking took 76 s. The check says nothing about faults at 3 million events/s. As a control, a build of `e50a6c6`
without `fsync` failed 11 checks after one power loss.

## The campaign of runs 9 to 11

Eight nodes with 1 GiB heaps, a launcher and the clients share 22 cores of a 32-core AMD EPYC virtual machine, for 660 s. The settings are those above, but with `node.cores=1`,
`router.max-workers=24` and a base rate of 1,800 events/s, so a burst offers 27,000. [Three more tables](../testing/promise-check/campaign/large_state/large-state.sql)
have their own HTTP producers and oracle. `LARGE_STATE` compares each of their windows in a resumed stream, in a later HTTP read and over Kafka, and also has the limit of 30 s.

Each node has its own network namespace, and its own ext4 file system on a loop device in memory. A power loss shuts that file system down without a flush.
A preloaded library shifts the clocks and slows the disks; every sync takes at least 1 ms. As a control, three nodes of `2696745` without `fsync` failed 13 checks after one power loss, and passed all with it.

Three random sequences of faults run concurrently, and none waits until clients are served:

| Faults of | The next starts after |
|---|---|
| Nodes, including partitions | 0.5 to 2.5 s, once at most one node is not ready. A disk is erased only when all are. A power loss of all nodes needs no ready node, and another fault follows 1 to 11 s into the restart |
| Disks, links and clocks, for 4 to 12 s | 3 to 9 s |
| Workers, resident executors and the launcher | 3 to 9 s |

ext4 can hide a missing sync of a directory, and the nodes' class archive is on a disk that does not fail. The load suspends no merge for lack of memory, and has no compressed HTTP request.

## Run 11 in detail

On commit `ac073f9`, with seed 90108 and 216 faults, no event was lost or repeated and every result was exact, but **the limit of 30 s without progress did not hold**. That failed
`RECOVERY` and `LARGE_STATE`; the other 20 checks passed. The machine's other cores were idle.

| Fault | Count |
|---|---|
| Power loss of all nodes, twice with an erased disk | 8 |
| Power loss of one node; of the owner of a large result just after its window's end; of a spilling node; of two nodes; of the worker host | 9; 5; 1; 3; 7 |
| A node's disk is erased | 6 |
| A node gets SIGKILL; two do; a node gets SIGTERM; a pause of 0.15 to 5 s | 14; 3; 9; 15 |
| Partitions of 2 to 6 s. Four are one-way, and three separate only two nodes | 12 |
| A disk with 30 to 500 ms per sync and 5 MB/s; a node with 2 to 30% packet loss | 14; 13 |
| Six clocks set back by 2 minutes; steps of one clock by 45 s or 1 hour; skews of up to 1.5 s | 4; 9; 4 |
| SIGKILL, SIGTERM or a pause of workers; of a resident executor; of the launcher | 39; 20; 21 |

| History | |
|---|---|
| Events acknowledged; windows; dead letters | 10,793,959; 2,972; 11,539 |
| Requests that were always refused | 5,832, of which none was counted |
| Requests given up with an unknown outcome | 24,730, of which 2,116 were counted, once |
| Other tables: events; batches rejected as too large | 4,307,000; 17, of which none was counted |
| From the nodes' metrics: spilled lanes; speculative chunks | At least 590 MB; 9,134 |
| Leader changes seen | 39 |
| Longest time without progress: of all producers; of all subscribers; of one client | 30.2 s; 17.1 s; 33.5 s, and 45.1 s in the other tables |

All producers waited over 30 s once. All nodes had lost power 4 s after an earlier outage, with its input not yet aggregated. They needed 10 s to restart. A partition and the loss of two leaders
then interrupted the recomputation, during which all input is refused. The next longest stall of all producers was 20.1 s.

## Aiming faults after the redesign

No limit, order of faults or random draw changed. Two faults had lost their targets:

- Nothing spills, so the second power loss of a recovery now hits the first node that reports recomputed records. Only a recomputation could spill, so this comes no later.
- Kafka metadata now names the sequencer's leader for every result partition. The owner of a large result is instead the last node that logged a late commit of it.
  That can be a standby, or the owner of one key group, and is the leader until a window is 300 ms late. Copying the product's formula was rejected, because it depends on internal output ids.

The recorder's table and top-k view were renamed, so that it can run beside the benchmark's `events` and `top_products`.

## The redesign on starved cores

The product of `ccb9b8d` ran seed 90108 with 190 faults on 12 shared cores instead of 22 idle ones, at a load average of up to 109. **Four checks failed**, and 18 passed.

| Check | Observed |
|---|---|
| `WINDOW_LATENESS` | `risk_totals` fell 411 s behind, while its table still accepted input at times, despite `limits.max-delay-ms=4000`. The probable cause is that the limit counts from the last outage or start |
| `RECOVERY` | All producers waited 42.2 s, one client 279.5 s, and producers had not finished 60 s after the load |
| `LARGE_STATE` | Six stalls of 32 to 41 s, all of `trial_input` around a power loss of all nodes. In the first it was refused for estimated backlogs of 4 to 33 s while its delay was below 100 ms |
| `NO_LOSS` | 733,307 events. The recorder had given up on its producers, and ignores rows past its horizon, so this alone proves no loss |

## Found and fixed

**Two wrong clocks of eight stopped all windows for 44 s (run 3).** One node was an hour ahead and another 45 s.
A new leader stamped entries as soon as it knew three clocks, a majority of the voters. Time jumped by 45 s at
that election, which two wrong clocks among the first three explain. Time cannot go back, so no window closed
until the right clocks arrived there. With both an hour ahead, it would have been an hour. The first guess was
the erased disk 14 s earlier; the late-window log, which claimed a wait of 42 s for a window that had just
ended, pointed to the clock.

For the first 500 ms of a term, a leader now waits if its known clocks differ by over 1 s and no majority of
the nodes confirms the median. Clocks that agree cost nothing. Waiting for a majority of all nodes in every
case was rejected: three voters must serve when the other five nodes are down. The regression test in
`LogRecoveryTest` did not reproduce the jump with two wrong clocks in 20 elections, and did with three. Run 4
began with the same two wrong clocks.

**A backlog without arrivals got two workers (run 2).** After a power loss, one node had 17 s of recomputation.
The scaler let a backlog at most double the workers that the arrival rate needs, with a floor of two, and the
rate was zero. While the demand is below the local capacity, it now launches enough to drain the backlog in
2 s. In `ScalerTest` that took the drain from 7.8 s with 2 workers to 2.2 s with 15. The gain on real machines
was not measured by itself. The 25 s stall in which this showed also contained a partition, a second power loss
and two faults of the leader.

**SIGTERM logged "An HTTP request failed" with a stack trace** when an answer outlived the event loops. No client
saw status 500. It now counts as the ordinary `unavailable`.

## Found and left

- After run 4, windows still stopped if most reachable clocks ran ahead and were corrected. Time now runs 10% slower
  instead, which run 6 confirmed.
- After a restart of the whole cluster, the recomputation is uneven. In run 5 one node had 15.8 s of backlog, five had 2.5 to 8 s and one had
  none; in run 6 it was 0 to 12.8 s. Windows wait for the slowest node, and input is refused meanwhile, so producers
  waited for another 5 to 8 s after the nodes were back. [memory-bounds.md](memory-bounds.md#recomputing-a-long-window) has the probable cause and its fix.
- Run 4 had two stalls of 19 to 20 s, and one client waited 28.8 s, close to the limit. One coincided with two
  killed nodes followed by a power loss of all, the other with a partition of two nodes during which two more
  were killed, and ended when the partition did. A restarted voter does not vote until it is admitted again, so
  restarts in quick succession leave no majority. These stalls were not analyzed further.
- After a restart of the whole cluster, the leader logs "no heartbeat for 23 ms" when it fences the old
  incarnations. The number is the silence of the node, not of the incarnation.
- Once in run 4 and once in run 6, a Raft replica handled a vote request after its file had been closed, and logged a fatal
  failure. It could not persist the term, so it did not vote, and the node became ready without a restart. In run 7 the same happened once with an append request.
  MicroRaft's termination is a queued task. Since fixed: stopping a replica cancels the tasks ahead of it.
- **The trial of an oversized batch delays other tables (run 7).** It occupies the node's only resident executor: for 1.3 to 1.6 s on an idle cluster, where it delayed
  another table's window by up to 990 ms. On saturated cores, an executor ended with code 137 during such a request and without an injected fault, six times in run 7 and four times in the rehearsals.
  There windows waited 6 to 16 s, and all input was refused. A client that times out and retries repeats the trial on the next node.
- One client waited 28.8 s in run 7, close to the limit again. Which one was not analyzed. The longest stalls of all clients each contain a restart of the whole cluster.
- After such a restart, `/v1/status` showed up to 27 workers under `router.max-workers=16`, 14 of them on one node. The limit is divided among the live nodes, so that node had probably
  launched them before the others returned.
- One SIGTERM of 11 in run 7 logged a `RejectedExecutionException` from an HTTP response. No client saw status 500.
  A streamed response that completed after the event loops had stopped reproduced such a line, and has since been fixed.
- **A leader with 30% packet loss did not yield (run 8).** In 9.1 s it proposed to fence six healthy nodes, some twice, and no subscriber received a window for 9.9 s.
  Another such leader, during a partition, was replaced after 4 s. [Since changed](unstable-links.md).
- In run 8, producers waited 13.6 to 22.6 s after each power loss of all nodes. Eight cold nodes and their executors shared the 22 cores.

## The check of `a8bb355`

**`testing/promise-check/run` passed all 23 checks**, unchanged, in one run with the new seed 682203. It had 262 faults, ten of them power losses of all nodes, and 13.1 million acknowledged events.
The longest stalls were 3.8 s for all producers, 5.5 s for all subscribers and 10.04 s for one client.

**The run on separate machines has no verdict of the checker.** The recorder ran at a base rate of 1,000 beside `counts` at 3 million events/s for 155 s, on eight 4-core nodes without workers or a 1-minute view.
It exited normally, but we released the machines before its history and the JSON report had been copied. The load's printed report remains, and found all 472.4 million events exact.

| Fault | Second | Worst window until the next fault, ms |
|---|---|---|
| The leader stalls for 5 s | 36.5 | 643 |
| A follower is killed | 57.5 | 247 |
| That follower is cut off for 10 s | 80.6 | 202 |
| The leader is killed | 112.5 | 531 |
| Power loss of all nodes, restarted after 1.2 to 1.4 s | 140.1 | 8,877 |

**The power loss missed the limit of 8 s for windows and acknowledgements.** The longest acknowledgement was only in the JSON report, but the p99 of the whole burst was 9.5 s. A generator fell 12.4 s behind, and the longest delay of an event was 18.7 s.
The nodes listened 2.4 to 3.2 s after the cut, had a leader after 4.1 s, and had registered after 4.7 s. Windows stayed above 500 ms for 25 s.

Two nodes had 33% and 22% steal time during the recovery. The slower one lost its work only 33 s after the cut, probably because no node counts as slow for 30 s after such a restart.
One window committed after 2.8 s and reached its subscribers after 5.6 s; the cause was not found.

**A second run on other machines kept all 20 promises that the recorder checks**, beside 3 million pre-encoded events/s for 85 s, which were exact. The author of the last fixes ran it, with the checker's scripts.
The longest stall of one client was 14.5 s. A stalled leader cost 867 ms, a killed one 597, and a power loss 5.5 s for windows and 12.3 s for acknowledgements. The nodes had 9 to 44% steal time.
Neither run separates that from the recorder's load, or from the nodes' single C2 thread.

A rehearsal of `e1e68c2` on three nodes failed `RECOVERY`, with stalls of single producers of up to 57 s. Its cores were shared, and its base rate of 300 left an HTTP producer 24 s between requests.

**kcat stopped on a partition whose read replica stayed down.** Three nodes of `e1e68c2` had 190,000 uniform keys/s, and the leader redirected librdkafka 2.0.2 to a follower.
After that follower was killed, its partition got no row for the remaining 49 s. Since `4c95ddc`, only consumers that send a leader epoch are redirected, and all partitions continued in the same test.

**`bbaee236` kept all 23 promises on an idle machine**, with fault seed 376417: 249 faults, 12,811,260 acknowledged events and 73 changes of the leader. The latest window was 10.1 s late, and the longest stall of one client was 11.6 s.
`075a87a3`, with a `HOP`, a `CUMULATE` and a distinct count in the schema, kept all 23 in a campaign of 480 s on a busy machine. The campaign has no zones, keyed tables or joins.

## Joins, materialized views and event time

A third workload, [joins.sql](../testing/promise-check/campaign/joins/joins.sql), added six checks. Each key has one producer, so the acknowledgements order its changes, and each change has its own revision.
The oracle cannot know the watermark, so it takes the dead letters as given, and requires of a late one that its step had ended 2 s before its arrival. It would therefore miss a watermark that does not wait after an outage.
The Java checker now leaves the dead letters of that workload's table to this oracle, and they do not count as its readers' progress. No limit changed. Ten defects were planted by hand in a recorded history, and each failed the expected check.

**`dbf29439` kept 25 of 29 checks, and failed the four that limit time.** The run had fault seed 388148, 193 faults and 5.0 million acknowledged events, on 12 shared cores instead of 22 idle ones, at load averages of about 70 to 85.
Nothing was lost, repeated or wrong. The run cannot tell starvation from a regression; `ccb9b8d` failed the same way [on such cores](#the-redesign-on-starved-cores).

| Failed check | Worst |
|---|---|
| `RECOVERY` | 102.7 s for all producers, and 255.9 s for one client. In the first, the table was refused because its results were delayed |
| `WINDOW_LATENESS` | 235.4 s |
| `LARGE_STATE` | 79.8 s, in nine stalls |
| `JOINS_RECOVERY` | 52.8 s for a stream by event time, and 31.5 s for a producer. A watermark also stands after each outage, so those streams are the likeliest to exceed 30 s on an idle machine |

The campaign changes no definition, and found none of the following. Scripts with real processes did, and each was repeated after its fix.

| Trigger | Consequence | Fix |
|---|---|---|
| A short `TUMBLE` by event time is replaced by a long window, and the watermark then passes over 16 steps at once | **Whole steps were lost**, also from the receipts. Random replacements beside a killed node showed it in one view of eight | `755c67f1` |
| The first event has the time 0, under a second aggregation of a `HOP` | The node published every step since 1970, until its heap was full | `53dd08c1` |
| A join by event time with a table that has never had input | No window | `21999d80` |
| A table loses the `WATERMARK` that a view uses | The view stopped | `1ed4a91e` |
| `ON x <> 0 AND p.k = 10 / x` | A dead letter despite the guard | `e7fc5ab5` |
