# N71: an upgrade lost records of a late view

**Found by** the independent SQL tester. Of 2,000 events, 150 were neither counted nor dead letters.

**Cause.** The old release had committed the table's dead letters. The late view then rejected more records under the new rules, and left their rows to the table.

**Fix.** The first entry of a release marks the input of each such `FinalDeadLetters`. `DeadLetterImport` marks the records that have a row, and each view reports any other invalid record itself.
Computing the table's dead letters again was rejected: it would lose the records that a finished view had rejected under the old rules.

**Test.** `DeadLetterTest.viewsReportAnInvalidRecordThatTheFinalDeadLettersOfItsTableLack` and `ImportedDeadLettersTest`.

**Cost and limits.** Input is refused while those rows are read.

**Still open.** If the old release stopped between a view's commit and that of the table's dead letters, those follow the new rules. A record that only the old rules reject then has no row, although the view's receipt counts it.
The stored state cannot repair that: the view's result holds the number of invalid records but not their offsets, since its digest covers only the view's own failures, and its window is published.
Rows for all records of that second would make a repair count the others twice. What remains is to ship the JSON decoder of each earlier release, which was not built.
`ImportedDeadLettersTest.upgradeMarksTheRecordsThatAViewRejectedBeforeItsTableHadCommitted` shows the missing marks.
