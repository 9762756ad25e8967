# M11: a table with an overdue window accepted input

**Found.** By the independent history tester: an event was accepted 120 s after a window had stalled. The promise check on starved cores had shown a view 411 s
behind.

**Cause.** Each gap of 1 s in the sequencer's time, as this node saw it, restarted the wait from 0.

**Fix.** Only the duration of each outage is subtracted.

**Test.** `WindowDelaysTest.repeatedOutagesDoNotRestartAWait`.

**Cost.** A series of outages can now end in a refusal. A restarted node still counts the wait from its start.

**The 733,307 events.** That promise check was not repeated, so they remain unexplained. A smaller run read until every window was published: three nodes on four cores, an overloaded UDF view,
`limits.max-delay-ms=4000`, 15 pauses and 3 kills of all nodes, and 362 changes of a view in 150 s. All 38,400 HTTP and 57,039 Kafka events were counted once, 3 s after the load at the latest.
