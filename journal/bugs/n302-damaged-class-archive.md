# N302: a damaged class archive changed results

**Found by** the independent core tester. One flipped bit in a node's class archive published a count of 0 for 5 events, and a zeroed block ended 5 of 8 starts.

**Cause.** The JVM checks no checksum of an archive by default. [E2](e2-damaged-cached-jar.md) had added the check only for executors.

**Fix.** `bin/spillway` passes `-XX:+VerifySharedSpaces`, so the JVM ignores a damaged archive. Damage to the file of a running node is not detected, as for any executable.

**Test.** `ClassArchiveIT` failed before. The tester's script gives the right count, and 8 of 8 starts.

**Cost.** Each start reads the 60 MB. With a damaged archive, nodes start as slowly as without one until it is deleted.
