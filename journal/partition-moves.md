# Refusals when a partition moves

**Problem.** The bursts on separate machines had 4 to 61 refused batches without overload.

**Cause.** The Java client learns of a move from any redirect or refresh, and at once sends new batches to the new leader. Its earlier
ones are still in flight on the old leader, which is often slow. The later batch reaches the sequencer first, and the gap gets the code of a refusal.

**Decision.** A node holds such a batch for up to 900 ms, and appends it again when its predecessor commits (`ReorderBuffer`). It redirects one batch per second
and connection of a Java client, and stores the others (`RedirectPolicy`). A batch in order costs no lookup while nothing is held.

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
| One redirect for every client | We expect librdkafka to treat a success behind a failed batch as fatal, and did not test it |
| Store the redirected batch too | Nothing would wait for the client, but `NOT_LEADER_OR_FOLLOWER` would no longer mean "not stored" |
| Disconnect instead of redirecting | All batches in flight are sent again, after a new handshake |
| Another error code for a gap | It changes the counter and not the retries |
