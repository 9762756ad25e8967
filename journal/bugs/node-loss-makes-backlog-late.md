# One paused node made acknowledged events late

- **Found by** independent tests of the core and of stateful queries, with three scripts.
- **How it showed.** A producer changed its node after a timeout of 5 s. The watermark was released at its first batch, and 115 to 3,349 events became late, also with librdkafka.
- **Cause.** A round measured its lag from its own start, so the time for which the producer had been blocked was missing.
- **Fix.** [Holds](../watermark-holds.md) replace the rounds, from feature level 2.
- **Test.** `WatermarkModelTest`, which finds it in the rules of level 1.
- **Cost.** A fault or refusal delays windows by event time by at least 10 s.
