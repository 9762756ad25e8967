# N1: the upgrade from 0.1.0 dropped records of an open window

**Found by** the independent operations tester. Of the records in an open minute, those valid only in 0.1.0 had no outcome, and those valid only in the new release were both counted and dead letters.

**Cause.** 0.1.0 published the dead letters of each second and kept the input. The new release aggregated it under its own rules, and discarded the dead letters of that run.

**Fix.** The first new entry reopens the dead letters of those seconds, for the views that still need them. Before anything is aggregated, `DeadLetterImport` reads the published dead letters and marks their records,
which are then neither counted nor published again. Each of the 30 records of the original case now has one outcome.

**Test.** `Version3InputTest`. `UpgradeIT` checks that no dead letter is repeated.

**Cost.** Input is refused until the import has finished.

## More than 100,000 dead letters

**Cause.** Each mark was a poison mark, with a command and several hundred bytes of replicated state, so the import stopped at 100,000.

**Fix.** `ImportedDeadLetters` keeps Roaring bitmaps of offsets, and a command carries thousands of rows. The limit is gone. Reading the code showed three more faults:

- The dead letter of a whole batch marked only its first record.
- A poison mark of 0.1.0 took precedence, so its record was published again.
- A lost chunk of dead letters blocked the import, and so all input, until it expired. The import now skips a chunk that the cluster counts as lost, and its records get a new outcome.

**Test.** `DeadLetterImportTest` and `ImportedDeadLettersTest`. Three real nodes on three cores were ready 21 s after an upgrade with 600,000 dead letters, and published none again.
With one chunk damaged, the import ended after about 40 s, and only that second's rows were published again.

**Cost.** Up to 2 bytes of heap per dead letter until its input is aggregated; entry version 6, snapshot version 7, and the RoaringBitmap library.
