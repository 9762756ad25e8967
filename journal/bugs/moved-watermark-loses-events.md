# Moving a WATERMARK lost events, or counted them twice

Found by an independent test of stateful queries.

A script moved the `WATERMARK` to a column that was 3 s earlier or later. Of 518 events, 22 were in no window, receipt or dead letter, or in two windows.

**Cause.** The old and the new collector each judged by its own column whether an event was the other's.

**Fix.** Only the new column decides. The earlier collectors get a time expression that yields an event whose new time is at or after the switch, and fails one whose old time alone is. Such a start is never provisional. It applies from feature level 2.

**Test.** `ScriptSequenceTest` moves the watermark in both directions.

**Cost.** A move to an earlier column makes dead letters of the events between the two times, because neither definition has a window for them. A view refuses a new time column while it has eight collectors.
