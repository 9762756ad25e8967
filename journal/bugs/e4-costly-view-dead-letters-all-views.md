# E4: a costly view lost a valid event for all views

**Found.** By the independent limits and dataflow testers. A plain `COUNT(*)` lost an event whose partial, over 20 other views, exceeded 128 MiB. So did a plain
`SUM` beside a view whose built-in functions took over 8 s.

**Cause.** A mark went to the views with a UDF or a pattern, and otherwise to the whole table. The time and the computed strings of all views also added up
against one limit.

**Fix.** For a suspected record the executor announces each view before it starts, and the mark names that view. The timeout starts again with each view, and
computed strings above 32 MiB are released between views. An event whose state fits no message is rejected by the dry run.

**Test.** `PoisonTest.marksOnlyTheViewAtFault`, `LargeRecordTest`. On real processes the large events get 413 within 4 s, and the plain sum is exact.

**Cost.** An event's state is limited to 127 MiB on any heap. The other views wait until the slow one has its mark: 49 s on busy cores.
