# Holding the watermark through faults

[The guide](../docs/event-time.md#faults) states the rules. They apply from feature level 2.

## The problem

Level 1 inferred from rounds, a "usual lag" and a test for "gaining" whether producers had caught up. Independent tests found five counterexamples on real processes: three released the watermark early, so that acknowledged events
became late, and two held it without a bound. A sixth was a cycle between a refusal and the step that it kept open. The simulator and the promise check took each late event as given, so both passed.

`WatermarkModelTest` was written for three rules instead: no fault makes an event late, every wait is bounded, and no refusal waits for itself. It has up to seven producers of four kinds, with random rates, pauses,
retries and clocks, under outages, lost nodes, refusals and slow processing that overlap for five minutes.

| Rules | Seeds of 4,000 with a false late event | With an unbounded wait |
|---|---|---|
| Level 1 | 1,253 | 753 |
| Level 2 | 0 | 0 |

The simulator now rejects a late event that was on time at a disruption, and finds the planted `DISRUPTION_IGNORED`. 120 seeds by event time passed. One short run of the promise check, with 3 nodes and 15 faults on four busy cores,
had three requests that the watermark had to wait for, and no false late event. It failed the limits of recovery, with clients that stalled for up to 40 s. That was not examined.

## The design

Nothing estimates whether a backlog has ended. Evidence of a backlog creates a *hold*, and each hold expires by itself.

| Problem | Answer | Class |
|---|---|---|
| Where writers can be after a disruption | A hold at the event time that the table had reached, without earlier holds | `ProducerBacklog` |
| How far a backlog has come | While holds exist, the oldest batch of each collector window creates one, if it is older than the delay | `HoldQueue` |
| When a hold ends | After 10 s, once each active writer has committed again or has timed out, and the input until then is processed | `ActiveWriters` |
| A node sends heartbeats, but cannot commit | The leader reports the age of its oldest input from 500 ms on. That hold lies as far back | `SequencerLeader` |
| A later disruption must not restart a wait | It has its own hold. All timeouts count only the time in which input is accepted | `ServiceClock` |
| A slow clock or stragglers look like a backlog | A floor rises by 1.1 s a second. It waits for the writers of further disruptions for five minutes in all | `CatchUpFloor` |
| Open steps cause the refusal that keeps them open | They are closed by force | `BlockingSteps`, `ForcedAdvance` |

A node in a crash loop therefore delays windows by a constant 10 s, where it used to stop them.

## What gives way

The rules conflict when open steps fill the memory or the disks. The refused events belong to those steps, so either they become late, or the table refuses for good. **Completeness gives way, and as little of it as ends the refusal.**

- The refusal must be one that open steps explain, or running state by event time that takes an eighth of a disk. A disk that another program has filled holds the watermark until it has space again.
- Closed steps are published first. Nothing is forced before the blocking step has ended by the clock, so an operator who adds space until then loses nothing.
- If holds alone keep that step open, their timeouts run despite the refusal, and the advance waits 35 s for them.
- One advance closes that step, at least 6 s, and half of what only holds keep open. The watermark then stands again. The halving lets a load of history continue, whose 10 s can be 100,000 steps.
- The status shows `watermark_forced_time`, and each late event is a dead letter with its payload.

## Costs

| Case | Delay of windows by event time |
|---|---|
| No fault | None added. No hold exists, so the watermark has the same value at each entry as at level 1, and executors do the same work |
| Any fault or refusal | At least 10 s. Level 1 continued after one round, often within a second, but forgot the writers that it did not know |
| A writer that ended just before the fault, or a partition that a Kafka producer rarely uses | Up to 35 s, and 70 s while its node is down. Level 1 waited 10 s, which is less than the request timeout of stock clients |

## Options that were rejected

These were judged on paper.

| Option | Why not |
|---|---|
| Correct the measurement of the lag in the rounds | It fixes three scripts, but not the unknown writers or the restarted waits |
| An event time for each writer, reported by executors | It tells a straggler from a backlog, but adds an entry for each batch to every collector's commit, and does nothing for producers without an identity |
| Always follow the slowest writer, as Flink does with partitions | Each producer that ends would stop all windows for a timeout, without a fault |
| End the wait when the oldest batch has not gained for a time | One straggler would then end it for a producer that does gain |
| Leave open steps out of the limits | The disks would fill, and then no step could be published |

## Wrong guesses

- Any state of over 16 MiB was first taken to explain a full disk. An independent test filled the disk with another file, and lost all refused events of a daily `CUMULATE`, although no advance freed anything.
- A duplicate first renewed its writer's timeout, as a refusal does. A producer that never got its responses then held the watermark for good.
- The floor first kept all the credit of a long disruption. With events that are always 45 s old, the model then found windows still 10 s later after an hour. A writer now keeps a margin of 45 s.
- The model's first producers retried for 30 s at each of two lost nodes in a row, and paused in the middle of a backlog. Their events were late. Both exceed the stated timeouts, so the model now keeps within them.
