# After a skip, lost steps by event time look empty

**Found by** an independent test of the operator's tools. Twelve windows of a minute, whose events were all lost, were published as ordinary final windows without rows.

**Cause.** Only the first and the last step of a lost span get an interval, and only intervals were marked. The steps between them were published as a run of empty windows. A skipped window without a known record was not marked either, because its mark is a count.

**Fix.** `WindowPublisher` marks a run inside such a span, and gives each skipped window a count of at least 1. A reader in longer windows gives up the first and the last of its own steps that the run covers, and marks those between in the same way.

Giving every lost step an interval would be simpler, but a span of history can have millions.

**Tests.** `EventTimeSkipTest`, `OperationMatrixIT`.

**Cost.** Feature level 2.
