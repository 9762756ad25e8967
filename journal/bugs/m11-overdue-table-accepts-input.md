# M11: a table with an overdue window accepted input

**Found.** By the independent history tester: an event was accepted 120 s after a window had stalled. The promise check on starved cores had shown a view 411 s
behind.

**Cause.** Each gap of 1 s in the sequencer's time, as this node saw it, restarted the wait from 0.

**Fix.** Only the duration of each outage is subtracted.

**Test.** `WindowDelaysTest.repeatedOutagesDoNotRestartAWait`.

**Cost.** A series of outages can now end in a refusal. A restarted node still counts the wait from its start.

**The 733,307 events.** The recorder fixed its horizon 60 s after the load even if producers were still running, and the checker counted every event that was acknowledged or published later as lost.
It now records that timeout as a violation of `RECOVERY`, as before, but reads on. Seed 90108 ran again on 0.3.0, on 12 shared cores at a load average of about 100, with 215 faults.
The producers again finished over 60 s late. All 6,095,292 acknowledged events were counted once, and only `RECOVERY` (all producers waited up to 105 s) and `WINDOW_LATENESS` (118 s) failed.
The history of the first run no longer exists, so its own events cannot be checked again.

A first repetition was void: after each power loss its file system stayed shut down, probably because another program's mount namespace held a copy of the mount. The second ran under `unshare -m`.

A smaller run read until every window was published: three nodes on four cores, an overloaded UDF view,
`limits.max-delay-ms=4000`, 15 pauses and 3 kills of all nodes, and 362 changes of a view in 150 s. All 38,400 HTTP and 57,039 Kafka events were counted once, 3 s after the load at the latest.
