# Recurring faults stopped all windows by event time

- **Found by** an independent test of the core, and a design review for recurring refusals.
- **How it showed.** With a node that restarted every 8 s, or a refusal every 4 s, nothing was published for the whole run. The status showed a delay of 75 ms.
- **Cause.** Each disruption restarted the wait for silent writers. Each refused new producer was also remembered without a limit.
- **Fix.** [Holds](../watermark-holds.md) replace the rounds, from feature level 2. A disruption only suspends a timeout, and at most 50,000 writers are remembered. The status has the cause and the writer, and counts the wait in `delay_ms`.
- **Test.** `WatermarkModelTest`, which finds it in the rules of level 1, and `WatermarkTest.refusedProducersTakeBoundedSpace`.
- **Cost.** Windows stay 10 s behind while the faults recur.
