# T3: shards were computed twice after a restart of all nodes

**Found** when `RepeatedWorkTest.powerLossLateInTheMinuteRepeatsLittle` repeated 2.02 s of input, against its limit of 2. The test is unchanged.

**Cause.** Each node that registered moved shards that others had begun, and owners that suspected different peers asked different nodes.

**Fix.** A node asks for lost shards 100 ms after its registration. In its first second, its first request for a shard ignores its suspicions.
The wait alone lowered five of eight schedules, but raised the test's to 2.18 s. With both changes it repeats 1.93 s, so some work is still done twice.

**Cost.** Up to 100 ms after a restart.

**The rest was not shards.** A trace of the tasks showed that speculations caused most of it. The producers' backlog arrived just before a window's end,
and each speculation that met a dead letter was computed again. A node now does not speculate in its first second.

**Other schedules.** In 15 of 16 seeds the test's scenario now repeats at most 1.39 s. The other one fails for a reason outside the system: the simulator restarts a voter 15 s late,
the backlog arrives in the next minute, and that window ends after the progress timeout. The test is unchanged.
A later run of 24 seeds had the same single failure. Its log shows service 0.1 s after that voter started, and all due windows published within 0.4 s.
