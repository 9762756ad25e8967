# A dropped answer was resent only after a timeout

**Symptom.** Five seeds with a flow control limit of 200 bytes failed `Progress`. None was stuck: those replayed with a longer timeout all finished. Two had no event time, so serial merges of collectors did not explain them.

**Cause.** A full compute queue drops a contribution, and the merge requests it again at once. The sender ignored that request, because one within 50 ms of a send has probably crossed it on the wire.
The next request came 100 to 250 ms later. With space for one contribution, each round delivered about one.

**Fix.** Only a push can cross a request. After an answer, the sender answers again at once. The requester asks only while its queue has space, which bounds the repetitions.

| Case | Before | After |
|---|---|---|
| Seed 2078021000019, from the last fault to the end | 216 s | 10.5 s |
| Seed 20078016000010, the same | 53 s | 14 s |
| Seed 21078021000003, the same | 56 s | 24 s |
| Worst delay in `FlowControlDelayTest`, after a kill of all nodes | 37 s | 4.2 s |
| Worst delay with views by event time, no fault and links of 10 ms | 4.2 s | 1.1 s |

The times are virtual. In the seeds, the change was switched on after the last fault, so the backlogs are equal. Without a limit, the last two rows have 0.9 s and 0.1 s.
The remainder is [known issue](../../README.md#known-issues) E1.
