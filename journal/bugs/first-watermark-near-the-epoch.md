# A catalog change during the first input started views by event time in 1970

**Symptom.** In seed 10078018000008, a view by event time published an empty window from 1970-01-01T00:00:02.5 to the present, although no event was old.

**Cause.** A view was created or replaced after the table's first batch, but before any event time was known. Its provisional start was therefore the epoch plus the allowance for unprocessed input.
A provisional start limits the watermark, so the table's first watermark was that limit, and every view of the table that had no first window yet started there.

**Fix.** The limit delays the first watermark instead of lowering it.

**Effect on events.** None was lost or in a wrong window: a watermark that is too low rejects fewer events, and the start itself was moved correctly once the earlier input was processed.
Dead letters without a usable time counted in the receipt of a window of 1970 instead of the first real one.

**Left.** If no earlier event has a usable time and the table is not yet idle, the start of a new view near the epoch is right and is confirmed, so that view begins with one empty window from there.
Letting its events decide the first window was built and removed: a subscription follows such a jump only from time 0.

**Test.** `EventTimeStartTest` drives the sequencer's state through a creation and a replacement.
