# An overload made acknowledged events late

- **Found by** an independent test of stateful queries.
- **How it showed.** After a refusal, the watermark was released while a producer was 5 s behind and gaining. 40 to 64 events were late.
- **Cause.** The unprocessed input at the first refusal was taken for the usual lag of the producers.
- **Fix.** [Holds](../watermark-holds.md) replace the rounds, from feature level 2. They need no usual lag.
- **Test.** `WatermarkModelTest`, which finds it in the rules of level 1.
- **Cost.** A fault or refusal delays windows by event time by at least 10 s.
