# N71: an upgrade lost records of a late view

**Found by** the independent SQL tester. Of 2,000 events, 150 were neither counted nor dead letters.

**Cause.** The old release had committed the table's dead letters. The late view then rejected more records under the new rules, and left their rows to the table.

**Fix.** The first entry of a release marks the input of each such `FinalDeadLetters`. `DeadLetterImport` marks the records that have a row, and each view reports any other invalid record itself.
Computing the table's dead letters again was rejected: it would lose the records that a finished view had rejected under the old rules.

**Test.** `DeadLetterTest.viewsReportAnInvalidRecordThatTheFinalDeadLettersOfItsTableLack` and `ImportedDeadLettersTest`.

**Cost and limits.** Input is refused while those rows are read.

## The view had committed, and the table's dead letters had not

**How it showed.** A node of 0.1.0 or 0.2.0 was killed as soon as it had published a window with 2,700 dead letters of 4 KB. After an upgrade to 0.5.0, `dead_letters` had none of them.
The events had a quoted number (0.1.0), or were Debezium updates without the table's column `before` (0.2.0).

**Cause.** The table's dead letters were computed by the new rules, which accept those events. The view's result holds their number but not their offsets.

**Fix.** The first entry of version 8 marks such input with the earlier entry version (`UnfinishedDeadLetters`). For marked records the table's dead letters follow that release's rules, and a record that is invalid only now is reported by the unfinished views.
The first analysis assumed that this needs each earlier decoder. It needs only their verdicts, which `EarlierInputRules` gives in about 100 lines: the type checks of 0.1.0 and the envelopes of 0.2.0. Release 0.3.0 differs by one check, and rejected nothing that is valid today.
A first version took a view for finished if the slice lacked its window, which differs between replicas after a bug of entry version 4. `CatalogSwitchTest` caught that.
Rows for all records of that second were rejected, because a repair would count the others twice.

**Test.** `EarlierInputRulesTest` and `ImportedDeadLettersTest.upgradeMarksTheRecordsThatAViewRejectedBeforeItsTableHadCommitted`, which failed before. The same two data directories give all 2,700 rows on a real node.

**Cost.** The marked records, usually those of one second, are parsed twice. Sequencer entry version 8, snapshot version 9.

## The old release stored no cause

**Cause.** Release 0.1.0 stored a view's own failures with the table's dead letters, without a digest. If a UDF threw then and succeeds now, nothing stored identifies the record.
Release 0.6.0 rejected records with a nested object that are valid now, which has the same effect.

**Fix.** The receipt has the count. The upgrade records each view's unfinished input (`UpgradedInput`). Once its windows and dead letters are published, `ReceiptCheck` counts the rows of each window and publishes any difference as one dead letter.
That holds for any two releases, so the rules of 0.6.0 need no copy. Comparing inside the merge was rejected: each group of dead letters covers only a share of the input.

**Test.** `UpgradeIT.eventsWhoseUdfFailedOnlyBeforeTheUpgradeHaveADeadLetter`. Before the fix that directory gave no row, and so did one of 0.6.0 with 3,000 such records.

**Limits.** The payloads are lost. A long window is checked when it ends, and not at all if retention has deleted some of its dead letters by then.
