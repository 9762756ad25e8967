# A producer that returned late lost its backlog

- **Found by** an independent test of the core.
- **How it showed.** A producer returned 8 s after an outage and gained steadily. The watermark was released 10 s later, and 980 of 8,260 events were late.
- **Cause.** The first round set too small a minimum of the lag, so no later round counted as a gain.
- **Fix.** [Holds](../watermark-holds.md) replace the rounds, from feature level 2.
- **Test.** `WatermarkModelTest`, which finds it in the rules of level 1, and `WatermarkTest.followsTheSlowestBacklogAfterAnOutage`.
- **Cost.** A fault or refusal delays windows by event time by at least 10 s.
