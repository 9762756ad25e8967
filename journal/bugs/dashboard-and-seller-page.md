# The dashboard and the seller's page misled

**Found by** a review of both in Chromium. Cards by event time were "not current", and their history empty. An updating view looked like a window of 57 years that lacked keys. The seller's page showed old figures while its node hung, and 0.00 for a failed revenue. Neither marked skipped or incomplete windows.

**Cause.** Both assumed tumbling windows by arrival time, with scalar aggregates. An `EventSource` has no timeout, and hides the status of a refusal.

**Fix.** A view by event time has its table's watermark as its clock, and times of other days have their date. Captions name changes, marks and hidden rows. Nested values keep their source text, the columns of events are not drawn as amounts, and cards keep their focus.
The seller's page changes nodes after 5 s of silence, gives up a position that gets 410, and shows when its total began.

**Test.** `DashboardCardIT`, `SellerPageIT`. The wrapping of long keys and of the nodes' table, and the escaping of bidirectional controls, have no test.

**Cost.** A card of events still has no Find box. A join by event time is compared with the watermark of its first table only.
