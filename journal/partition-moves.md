# Refusals when a partition moves

**Problem.** The bursts on separate machines had 4 to 61 refused batches without overload.

**Cause.** The Java client learns of a move from any redirect or refresh, and at once sends new batches to the new leader. Its earlier
ones are still in flight on the old leader, which is often slow. The later batch reaches the sequencer first, and the gap gets the code of a refusal.

**Decision.** A node holds such a batch for up to 900 ms, and appends it again when its predecessor commits (`ReorderBuffer`). It redirects one batch per second
and connection of a Java client, and stores all of them (`RedirectPolicy`). The first measurements are from before it stored the redirected one. A batch in order costs no lookup while nothing is held.

## Measurements

One machine, with other work on its remaining cores: four nodes on four cores, 28 partitions, `fraud` at 150,000 events/s from 12 producers with record keys.
One run without keys had no refusal. For 6 s a follower was stopped with SIGSTOP for the given share of the time. All runs were exact.
Those marked * fenced the follower, so its partitions moved sooner.

| Option | Stopped | Refused batches | Redirected batches | Events sent again |
|---|---|---|---|---|
| Before | 81% | 42 / 7 | 300 / 24 | 10,670 / 302 |
| Hold for 500 ms | 81% | 42 / 147 | 240 / 384 | 11,122 / 12,712 |
| Hold for 500 ms, one redirect | 81% | 0 / 0* | 36 / 0* | 468 / 5,240* |
| Before | 90% | 1* / 24 / 85 | 24* / 408 / 131 | 18,535* / 10,310 / 6,225 |
| Hold for 500 ms | 90% | 0* / 22 / 0* | 0* / 166 / 49* | 16,059* / 9,613 / 8,344* |
| Hold for 500 ms, one redirect | 90% | 5 / 42 / 0 | 30 / 24 / 24 | 4,465 / 10,368 / 3,887 |
| The same, with [faster shedding](slow-nodes.md) | 90% | 152 / 0 / 0 | 12 / 24 / 24 | 19,511 / 1,823 / 1,807 |
| **The same, held for 900 ms** | 90% | 0 / 1* / 0* | 24 / 24* / 36* | 3,625 / 11,408* / 4,878* |
| The same | 85% | 368* / 0 / 0 | 37* / 24 / 24 | 20,751* / 842 / 1,391 |

**Holding alone gains nothing.** Our explanation, from the client's retry rules: it resends a partition's redirected batches one at a time, and
responses are in request order. So the answer that it needs before the next resend queues behind the held batch that waits for that resend.

Refusals are not impossible. At 90% the slow node's acknowledgements take most of the 1 s request timeout, and the followers of the redirected batch pass it twice.
The evidence for 900 ms is weak, as only one of its runs at 90% had no fence.

## A fence during a move

The 368 refusals were a defect of the hold. After a fence the client must resend all that was in flight, while held batches block its new connection. A node now
holds nothing for 900 ms after a fence. To measure that, the follower was stopped for 500 ms, 350 ms after its first partitions moved:

| Option | Refused batches | Events sent again | Acknowledgement p99, ms |
|---|---|---|---|
| Before any hold, and with slower shedding | 13 / 29 | 10,658 / 11,650 | 501 / 361 |
| Holding through the fence | 293 | 14,791 | 948 |
| **No holding after a fence** | 0 / 82 | 26,349 / 27,925 | 490 / 586 |

This case is no better than before, and more events are sent again.

## Not built

| Option | Why not |
|---|---|
| One redirect for every client | librdkafka and franz-go do not need it, see below |
| One node per producer, for all partitions | Metadata requests carry no producer id, so nodes would have to hash the client. With 250 producers on 8 nodes, the busiest node would then have about a quarter more than the mean, permanently. A producer's only connection would also be to the node that stalls |
| Committing batches across a gap | It would end the holding, but a partition's records would lose their order |
| A short `metadata.max.age.ms` for producers | 200 ms would add 1,250 requests/s at all times, for what the announcement below does once |
| Disconnect instead of redirecting | All batches in flight are sent again, after a new handshake |
| Another error code for a gap | It changes the counter and not the retries |

## Storing the redirected batch

Read in the source of the Java client 4.4.0, and of librdkafka and franz-go as of January 2027:

| | Java | librdkafka | franz-go |
|---|---|---|---|
| Sends to a new leader while the old one has the partition's batches | Yes | No | No |
| A success behind a failed batch | Accepts it, and resends the failed one | Reports the failed one as stored, or stops with a fatal error | Ignores it, and resends both |

So only the Java client makes gaps, and only for it can one batch fail alone. Its redirected batch is now stored first, if it is idempotent. The retry is a duplicate, and its successors wait for nothing.
As in Kafka, `NOT_LEADER_OR_FOLLOWER` then means "perhaps stored". This change has no figure of its own.

## Announcing a slow or silent node

After a stall of 5 s, the acknowledgement p99 stayed near 1.1 s for four seconds. We thought that producers returned to the stalled node. They did not: each one found the stall by itself, when its
sticky partition next fell on that node, and then waited for its request timeout. A saturated node has the same effect, because its redirect waits behind its queue: up to 886 ms on the reference cluster.

For 100 ms after a node has lost partitions, the healthy nodes now redirect one batch per Java connection, which makes the client refresh its metadata.

```sh
benchmarks/run --round-trip-ms 2 --producers 50 --base-rate 35000 --warm-up 10 --lead 2 --hold 20 --tail 1 --fault 24:stall:leader:5
```

| In turn on 32 cores, all exact | `a33ee6bd` | With the announcement |
|---|---|---|
| Burst p99, ms | 951 / 959 / 1,038 | 544 / 525 / 499 |
| Acknowledgement p99 of the burst | 884 / 859 / 932 | 213 / 241 / 241 |
| Seconds whose acknowledgement p99 exceeds 500 | 4 / 5 / 5 | 2 / 2 / 2 |
| The stall's window | 380 / 345 / 433 | 376 / 480 / 451 |
| The generator's worst lag | 50 / 27 / 109 | 172 / 241 / 150 |

The last two rows are a cost. A batch behind one that is still in flight on the stalled node cannot be sent, and by the client's source its sender thread then polls without a pause until the request timeout.
Here 50 producers share six cores with the subscribers. We did not confirm that with a profile. Batches that are already on the stalled node wait for `request.timeout.ms` in any design.
We kept the recommended 1,000: acknowledgements take up to 490 ms at the onset on busy machines, and a timeout then repeats five batches.

### Four later changes

The table above announced only silent nodes. Four changes followed: announcing slow nodes too, [moving a silent leader's work sooner](leadership.md#the-work-of-a-silent-leader),
one detector for late input and late timers, and [the limit on the hedge timeout](chunk-hedging.md#a-replica-that-slows-down-gradually).
`bbba412e` ran without and with them, with `--fault 20:stall:leader:5,28:half-cpu:follower:5`. All runs were exact.

| | Without | With |
|---|---|---|
| The machine's wait for its host, CPU-seconds | 13 / 81 / 33 | 113 / 72 / 12 |
| Burst p99, ms | 825 / 1,573 / 633 | 3,441 / 823 / 605 |
| The stall's window | 419 / 1,275 / 562 | 2,128 / 502 / 533 |
| Events sent again | 49,534 / 72,647 / 76,274 | 174,655 / 117,431 / 107,358 |

**No gain is shown, and more events are sent again.** The delay follows the host, and the run with 3,441 ms was over a second late before its first fault. Half a CPU does not saturate a node at this rate,
so these runs lack the case for which slow nodes are announced. If runs on separate machines show no gain either, revert `a80fb977`.

In the four runs with the least wait, the stall's window spent 145 to 200 ms before its closing entry, of which 80 are the election timeout. The rest is an election on cold code and busy cores, which we did not profile.
Recomputing the old leader's input then took 90 to 200 ms, and the result's commit 35 to 110.
