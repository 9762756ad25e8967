# A join of tables with different watermark delays refused input

- **Found by** an independent test of the limits, before the release of the pause that caused it.
- **How it showed.** With watermark delays of 2 s and 10 minutes, an idle cluster refused the first table with `results are delayed by 105274 ms`.
- **Cause.** The inner view that is ahead is paused, and resumes briefly for each window that the join takes. Admission exempted it only while it was paused, so a sample between two pauses counted the whole wait as delay.
- **Fix.** `JoinPauses` records each view's last pause. The view is exempt for 5 s after it, also from the limit of closed steps, and its delay then counts from that pause.
- **Test.** `JoinPausesTest`.
- **Not changed.** The table's `delay_ms` in the status still includes the wait.
