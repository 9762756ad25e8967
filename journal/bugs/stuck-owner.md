# An owner that cannot store its results stops all windows

**Found by** an independent test of the core. One node's link dropped large packets, as after an MTU mismatch. No window was published until it healed, although the other nodes were healthy.

**Cause.** A standby merges only for a silent owner, and this one's small heartbeats still arrived.

**Fix.** An owner sends no heartbeats while one of its results has waited 3 s for its copies. In the simulator, no window is then over about 6 s late in a fault of 15 s.

A timeout in the standby would need no cooperation, but it cannot tell a stuck owner from a long merge, and would double the merges of an overload.

**Test.** `StuckOwnerTest`.

**Left.** The node keeps its key groups and stays ready. If large packets *to* it are dropped, its own subscribers get no windows.
