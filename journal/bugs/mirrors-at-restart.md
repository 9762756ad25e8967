# A node with many mirrors exhausted its heap after a restart

**Found by** an independent test of the limits, with 150 to 350 joined tables of 6 MB.

**Cause.** `MirrorFeed` started an update of 4 MiB for every mirror at once, and one thread projected them.

**Fix.** Updates above 32 KiB start only while those in progress are below a limit, of which one follower gets half. The mirrors take turns. Nothing is queued, so a follower that has gone leaves no work behind.

**Test.** `StoredDataMemoryIT.manyMirrorsAreLoadedAfterARestart`.

**Cost.** Tables whose chunks are unavailable can hold a follower's share for 10 s at a time. The small updates of loaded mirrors continue meanwhile.
