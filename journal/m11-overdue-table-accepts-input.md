# M11: a table with an overdue window accepted input

**Found.** By the independent history tester: an event was accepted 120 s after a window had stalled. The promise check on starved cores had shown a view 411 s
behind.

**Cause.** Each gap of 1 s in the sequencer's time, as this node saw it, restarted the wait from 0.

**Fix.** Only the duration of each outage is subtracted.

**Test.** `WindowDelaysTest.repeatedOutagesDoNotRestartAWait`.

**Cost.** A series of outages can now end in a refusal. A restarted node still counts the wait from its start.
