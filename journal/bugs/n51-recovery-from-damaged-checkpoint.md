# N51: damage inside a checkpoint made a forced recovery fail

**Found by** an independent tester, as a lead. A one-node cluster whose Raft file was truncated after a restart exited with "has no readable Raft log", although the manual promises the log up to the damage.

**Cause.** Each start rewrites the whole log as a checkpoint, which was one record with one checksum.

**Fix.** A checkpoint is a header with its last index, and one record for each entry. One that ends early without signs of damage was never completed, and is skipped as before.
If even the header is damaged, the recovery continues from the newest intact snapshot file. Parsing the damaged record without its checksum was rejected, because it could apply wrong entries.

**Tests.** `recoveryKeepsTheEntriesBeforeATruncationInsideTheCheckpoint` and `recoveryKeepsTheSnapshotOfALogThatIsTruncatedToNothing` in `DamagedRaftLogTest`.

**Cost.** Two new record types; the old one is still read. Without an intact snapshot file, or an intact header before the first snapshot, nothing precedes the damage, and the error says what to do.

**On real processes** the cut fell inside a period of load. Of ten recovered nodes, four were ready at once. Five reported [lost data](../../docs/operations.md#lost-data), because the input of the windows
that the cut reopened was gone. The first was not ready either, and its reason was not recorded.
