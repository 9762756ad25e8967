# A view by event time refused input while it caught up

- **Found by** an independent test of the core.
- **How it showed.** After an outage of 10 hours, a `CUMULATE` made its table refuse from 33 s on, until it had published 36,000 steps.
- **Cause.** Views that catch up were exempt from the delay limit only by arrival time. By event time, their lag also appears only after the outage, when the watermark moves.
- **Fix.** The exemption covers closed steps of event time, and starts again with each advance of the watermark through the outage.
- **Test.** `StepBacklogsTest.viewByEventTimeCatchesUpFromWhenTheWatermarkPassesTheOutage`.
- **Cost.** A load of history into a long window is limited by its number of closed steps instead of the delay, while its watermark advances.
