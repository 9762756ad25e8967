# A waiting view let the changes of a joined table grow without a bound

**Found by** reading the code, as a lead of an independent test of the limits. It was not run, because filling a heap takes about a day.

**Cause.** A view that waits keeps the version of each keyed table that it joins, so that table is not compacted. It gains four segments a second in the sequencer's state, and only the view's own input was counted.

**Fix.** `WaitingInput` counts those segments for the keyed table, which is refused at its share of the heap or the disks until the view has caught up or is dropped.

**Test.** `TableLogTest.changesThatAWaitingViewKeepsFromCompactionAreBounded`.

**Cost.** One view that waits can make a table refuse that other views join too.
