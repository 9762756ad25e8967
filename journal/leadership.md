# Slow nodes and slow leaders

**Problem.** A leader was replaced only when it was silent. With 50 ms of extra delay it kept leading, and every window took 340 to 424 ms. Most reactions
to a bad node ended in a fence, which discarded its work, so a rolling restart with a 1-minute view made windows 15 to 49 s late.

**Design.** `HealthMonitor` moves the work of a silent, slow or terminating node, and leaves its state alone. Slow means an outlier among its peers for 300 ms, so a
cause that all nodes share moves nothing. Voters probe each other, and a leader whose quorum round trip is an outlier hands over to the best of them. So does one
that has lost its work or got SIGTERM. These parts were built together, and have no separate figures.

In the simulator, in ms. The first two columns are means from `FailoverTest` and `SlowNodeTest`; the last is `bin/simulate delay --record-micros=100 --seeds=5` at `2f92151`.

| Fault of the leader | No commit for | Work moved after | Worst window, median / worst seed |
|---|---|---|---|
| SIGTERM | 32 | 57 | 31 / 32 |
| SIGKILL | 29 | 42 | 119 / 124 |
| Stall | 177 | 336 | 225 / 454 |
| Cut off | 179 | 336 | 373 / 478 |
| +50 ms | | 834 (a follower's: 361) | 298 / 308, and 33 after 2 s |
| Half its CPU | | | 70 / 74 |
| 3% loss | | | 165 / 266, **and still 266 after 2 s** |

A delayed leader's own partitions miss the target of 500 ms: the handover comes first, and the successor then measures the node afresh.

On the reference cluster at 3 million events/s, the worst window and then the next three, in ms. The faults of the second run began about 0.1 s before a window's end.

| Fault of the leader | First run | Second run |
|---|---|---|
| +50 ms | 450, 186, 177, 146 | 423, 234, 198, 214 |
| 3% loss | 351, 111, 137, 91 | 383, 216, 219, 114 |
| 400 Mbit/s | 360, 106, 77, 76 | |
| A disk of 20 MiB/s | 278, 69, 58, 68 | 433, 199, 114, 96 |
| Cut off | 125, in the middle of a window | 474, 83, 78, 89 |
| Killed | 343 | 245 |
| Stalled | 322 / 258 / 240 / 215 (0.8 s) | 300 (5 s), 223 (0.4 s) |

The second run, 300 s with three faults of followers too, had a p99 of 473 ms and a median window of about 100.

## The work of a silent leader

The successor inherited 150 ms of its predecessor's silence, and moved its work at 300. Until then, nodes waited for its unit and sent it replicas, and producers were not told.
That silence now counts twice. In `FailoverTest` the work of a stalled or cut-off leader moves after 201 ms instead of 336. The cost is that a leader that pauses for 180 to 300 ms loses its work too.

Of equally connected successors, a leader now prefers the one whose timers are on time. That has no figure of its own.

## Computing during the election

On the reference cluster, a stalled leader's window took 504 ms and a killed one's 957. Their recomputed shards had 257 and 552 to 649 of that, for two reasons.

- The shards began after the election, together with the input that it had held back. During the election the workers were idle. Now each node starts its shards of the leader's open units once the feed is 52 ms overdue (`LeaderMonitor`), and cancels them if that leader continues.
- The failure made a slow node warm, and changed the substitute of every other slow node. The key groups that moved needed the failed node's *delivered* slices again, which is up to four times the work. Substitutes now stay, and under high load a node becomes warm only at the usual offset in a second, and not for 2 s after a failure.

| | Before | After |
|---|---|---|
| `bin/simulate burst --shapes STALL_LEADER --machines QUIET --seeds 4`, the first change alone: median of the worst last contribution; last row | 175; 341 | 97; 223 |
| Reference cluster, one run each, with [the other changes](proportional-shares.md): stalled; killed | 504; 957 | 418; 434 |

That stall then had the timeout of 150 ms, 90 for the election and the first commit, and 150 for the result's commit, which competes with the producers' backlog.

Those 90 were cold code: a node's first election loaded 250 classes and lambdas. Each voter now runs a leader's decisions once, 5 to 10 s after its start, and discards them.
With three nodes on a busy machine, in turn, the time from the timeout to the first commit was 107 / 50 / 88 ms instead of 346 / 149 / 130, and the window 352 / 254 / 262 instead of 759 / 322 / 314.
MicroRaft's own lambdas and the first fetch of a subscriber are still cold.

**The limit of 500 ms does not hold in every run.** Two runs of later builds, whose bursts began with a step and had all their workers killed twice before, took 1,078 / 534 ms for the stall and 757 / 1,050 for the kill.
In the second, a starved node had no work, so six nodes drained the backlog, at 75 to 86% of their CPU time for three seconds.

## A leader that loses packets

With 3% loss the leader kept leading, also on separate machines, where windows took up to 312 ms. A quorum hides loss: two of four voters nearly always answer at once.
But a window needs the feed to reach every node.

| Signal | |
|---|---|
| Followers that find the leader silent for 150 ms | Five in 12 s on separate machines: too rare |
| The peak round trip of the probes | Not built: one collection pause would look the same |
| The host's retransmission counter | Not built: one subscriber on a bad link would depose every leader in turn |
| **`TCP_INFO` of each consensus connection** | Chosen. Above 1% of retransmissions, a link's round trip counts 200 ms more. [Spurious ones](proportional-shares.md#problem) are left out. A lossy follower affects one link, and so no other voter's quorum |

The simulated leader now hands over within 2 s, once: the worst window is 40 / 115 ms, and 77 after 2 s. The rule has no effect without Netty's epoll transport.

## Subscribers of a stalled leader

The simulator missed this one. The leader serves all subscribers, so a Java consumer has only that connection. After a request timeout, its metadata
backoff and its reconnect backoff were both 20 ms. The client prefers a connection in progress to a new one, and a stalled process still accepts connections,
so the consumer could ask the same node for metadata again and again.

| Consumer's request timeout, reconnect backoff | Worst window of successive 2 s stalls of the leader, ms (3 nodes, a busy machine) |
|---|---|
| 400, 20 | 1,992 / 1,983 / 498 / 1,594 / 187, and in a second run 265 / 1,604 / 251 / 185 / 178 |
| **300, 60** | 378 / 279 / 476 / 242 / 261 |

On a quiet machine, with five nodes at 1.2 million events/s and one stall of 3 s, `80c5f5f` had 2,710 / 466 / 460 ms and `18b6a57` had 387 / 378 / 366, in turn.

The last stalls of a run were cheap, probably because the consumers had kept their connections to former leaders. A second connection from the start
would then save about 150 ms more. We found no way to make a stock consumer open one without also delaying its rows.

On separate machines a stalled or killed leader later cost 560 to 622 ms, with no late commit. We had blamed the new connections. The consumer's log showed its 300 ms timeout
firing after up to 559 ms: the client checks it only when its selector wakes up, and sleeps for a whole request timeout from any earlier event. With polls of 10 ms instead of 1 s,
25 timeouts fired after 301 to 316 ms. Five nodes at 1.2 million events/s on a quiet machine, in turn: a stall of 3 s cost 368 / 362 / 370 ms before and 267 / 268 / 265 after,
and one of 0.4 s 372 / 369 / 368 and 228 / 224 / 223. This is a change of the client's use, not of the nodes.

## A successor that is cut off from a voter

`PartitionIT` failed on a busy machine. While the link between two followers was blocked, the slow leader handed over to one of them, and the other stopped serving until the link healed.
A quorum round trip hides that, as it hides loss. Probe replies now carry the number of voters that answer the sender. The successor is among those with the most, and a leader that
has had fewer for a second hands over too, which also corrects an election. A node without a vote that only the leader cannot reach still stops serving.

## False suspicions after a power loss

We had guessed that a fixed timeout would do, now that silence discards nothing. It did not. Five cold nodes on four busy cores were declared silent
in turn for 10 s, and each change moved key groups and restarted requests. `AdaptiveTimeout` now doubles the timeout from the second silent node that returns
within 10 s. The election timeout also starts at its maximum after a restart of all voters, because cold leaders had been deposed up to three times in a row.

| Five nodes on four busy cores | Declarations of silence | Latest window, s |
|---|---|---|
| Fixed timeout | 65 / 22 | 25 / 11 |
| Adaptive timeout | 4 | 12 |
| The same, and the longer first election timeout | 6 / 9 | 18 / 22 |

The series of changes is gone, but **no gain in time is shown**: other work on those cores decided it.

## Restarts

Five nodes on a quiet machine, three runs each. The power losses include the local supervisor's restart delay.

| Latest window | `80c5f5f`, delay of 2 s | `18b6a57`, delay of 0.5 s |
|---|---|---|
| Rolling restart, `fraud` at 30,000/s with a 1-minute view | 200 / 181 / 230 ms | |
| SIGKILL of all nodes, the same load | 8.1 / 7.8 / 8.1 s | |
| The same without that view, earlier in a run | 9.6 / 8.6 / 8.1 s | 7.9 / 6.6 / 5.7 s |
| The same, `counts` at 1.2 million/s | 9.0 / 8.1 / 7.8 s | 6.9 / 6.8 / 6.4 s |

The shorter delay explains nearly all of the difference. **At 3 million events/s the limit of 8 s is missed**: on separate machines the latest window took 9.5 s, and an
acknowledgement 11 s. The voters resumed 3.9 s after the power loss, and a leader started 1.4 s later. Registration took 1.9 s more, and recomputation beside the producers'
backlog 2.9 s. [restart-time.md](restart-time.md#a-power-loss-at-3-million-eventss) has the attempts to shorten it.

## A deposed leader that never voted

Four of 100,500 seeds ended without a leader. We suspected the removal of a restarted voter, which each of them showed, but it only made the other vote necessary.
MicroRaft refuses pre-votes until its clock has passed the leader's timeout, and that clock moved only when our detector *began* to distrust a leader. A leader without
a quorum distrusts itself, so after stepping down it never began again. An elected leader had moved the clock in its campaign, but one by handover had not, and refused every
pre-vote. The clock now moves at each tick for as long as the leader is silent.

## MicroRaft

It stays. Its `transferLeadership` needed one more workaround, of 20 lines: the target ignores the request while it lacks entries, so we repeat the request after each
acknowledgement. Of the [libraries that we compared](raft-library.md), it had the shortest failover, and it runs in the simulator. A Raft of our own would replace the
workarounds with new, unproven code for elections, replication and membership. A stalled leader costs 177 ms, of which 150 are our own timeout, so it would gain little time.

## Not tried

A leader without partitions in a burst. It would cost an eighth of the reference cluster's capacity. After a SIGKILL there, at 3 million events/s, the successor led after 76 ms, and the window
took 574 ms. Of that, 347 ms were the last tasks of a survivor with 37% steal time, so that run does not show what the change would gain.
