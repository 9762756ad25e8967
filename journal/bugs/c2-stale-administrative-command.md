# C2: a delayed request overrode a later one

**Found by** the independent tester of leads. A retention of 30 s that had got 503 applied after an acknowledged one of 7 days, and deleted all results.

**Cause.** A failed proposal stays queued, and `SetRetention`, `Drain` and `Readmit` had no version. A script that changed nothing did not raise the catalog's version, and a script that lost its compare-and-set was planned again, however late.

**Fix.** Those commands go in `ApplyAtRevision`, and every script commits. A request can also wait in the socket of a paused node, so `RequestOrder` dates it to the start of the stall.
One that is over a second old gets 503 if its subject has changed meanwhile.
Of the other commands, `Register`, `Fence`, `SetRampStep` and `Report` name an incarnation, the commits of chunks and archives name their position, the first `Condemn` stands, and a node's sizes and replicas come only from its live incarnation.

**Test.** `AdministrativeCommandTest`, `RequestOrderTest`, and `DelayedCommandTest` in the simulator.

**Cost.** Each such request takes one more commit. Just after a stall, a new request can get 503 too. For a delay in the network, see [N120](n120-abandoned-request-applies-late.md).
