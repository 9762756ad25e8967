# The upgrade test failed once its archives were 11 hours old

**Found by** a developer's run of `UpgradeIT`, which timed out in reading `window_receipts` from the archive of release 0.2.0.

**Cause.** The test was wrong. A cluster publishes a receipt for each empty window since its archive was written, here 450,918. The test paused for 100 ms after each poll of 500 rows, so 90 s allowed 450,000.

**Fix.** It polls without a pause, and stops after the oldest 500,000 rows of a stream. The recorded rows are the oldest, and all of them must still be there. The timeout is unchanged. The class takes 128 s instead of 528 s.
