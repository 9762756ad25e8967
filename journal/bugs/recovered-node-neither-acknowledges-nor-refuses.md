# A sole survivor neither acknowledges nor refuses

**Found by** an independent test of the operator's tools. After a forced recovery of one node of three, a request got no response in 70 s.

**Cause.** The lost nodes are still members, so a batch needs two copies. `ChunkReplicator` refused input only for full disks and for a single running zone.

**Fix.** It also refuses while fewer members are live than a batch needs copies, and names the remedies. A member counts for 5 s after it went down, so that nodes which register one by one after a power loss cause no refusal.

**Test.** `ForcedRecoveryTest.soleSurvivorRefusesInputUntilALostNodeIsReplaced`.
