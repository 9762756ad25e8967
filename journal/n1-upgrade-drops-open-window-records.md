# N1: the upgrade from 0.1.0 dropped records of an open window

**Found by** the independent operations tester. Of the records in an open minute, those valid only in 0.1.0 had no outcome, and those valid only in the new release were both counted and dead letters.

**Cause.** 0.1.0 published the dead letters of each second and kept the input. The new release aggregated it under its own rules, and discarded the dead letters of that run.

**Fix.** The first new entry reopens the dead letters of those seconds, for the views that still need them. Before anything is aggregated, `DeadLetterImport` reads the published dead letters and marks their records,
which are then neither counted nor published again. Each of the 30 records of the original case now has one outcome.

**Test.** `Version3InputTest`. `UpgradeIT` checks that no dead letter is repeated.

**Cost.** Input is refused until the import has finished. Past 100,000 dead letters in open windows, the node logs the offsets that may get a second outcome.
