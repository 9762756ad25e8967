# N220: Kafka Connect skipped new records at the offsets of lost ones

The open case below was closed when [the table got the position](../connect-position.md).

**Found by** a developer's review of the fix of [W14](w14-connect-crash.md), which caused it. After a source partition had lost its last 1,000 records, 500 of 1,500 new ones with older timestamps were counted.

**Cause.** The table knew a record by its offset, and noticed a reused one only by a later timestamp. Kafka's task also resumed at its saved offset, past the point where the log had diverged.

**Fix.** In Kafka, an offset and a leader epoch identify a record. [Our task](n222-connect-skips-recreated-topic.md) passes the epoch on and saves it. At a start it gives the epoch to its consumer, which asks the leader where the log has diverged.
`SourceOffsets` keeps its intervals per epoch. Those from the plugin of 0.5.0 have none and match every epoch, so an upgrade after a crash repeats nothing.

**Tests.** `DeduplicationTest.storesTheRecordsOfAnotherLeaderEpochAtStoredOffsets`, `unknownLeaderEpochMatchesEveryEpoch`, `SourceOffsetTest.appendsEachLeaderEpochAlone` and `SourceReaderTest`.
With a real broker whose segment was cut while Connect was killed, stopped or running, release 0.5.0 lost 1,000 records each time, also after a reset of the offsets. Now none is lost or repeated.

**Cost.** 4 bytes per record before compression, and an interval per change of the source's leader. Entry version 8 and snapshot version 9 carry the epoch.

**Open.** A source whose controllers are rolled back too reuses its epochs. The saved offset therefore has a checksum of its record, and a task fails if it finds another record there, or sees offsets go backward.
After the reset that it asks for, or if the rollback ends above the saved offset, only timestamps tell the records apart: `DeduplicationTest.storesOlderRecordsAtTheOffsetsOfATruncatedSource` is still expected to fail.
Such a record differs from a stored one only in its content. Counting exactly the new ones takes a digest of every record that the source retains, and the sequencer's state is bounded.

| Rejected | Why |
|---|---|
| The epoch as a part of the source's id | An old epoch's state would expire after 7 days, and a reset would then count its records again. So would a reset after the upgrade |
| The epoch as the high bits of the timestamp | A rollback to a lower epoch would hide later timestamps |
| Only the highest stored epoch | Two elections can return to a replica with uncopied records of a lower epoch |
