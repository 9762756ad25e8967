# A node that could not commit made events late

- **Found by** an independent test of the core.
- **How it showed.** A follower's link dropped large packets for 8 s. About 500 of librdkafka's events became late, and the watermark never waited.
- **Cause.** The node still sent heartbeats, so nothing counted as a disruption.
- **Fix.** From feature level 2, the leader reports the age of the oldest uncommitted input, which heartbeats already carry. From 500 ms, or a quarter of a longer watermark delay, it creates a [hold](../watermark-holds.md).
- **Test.** `WatermarkTest.staysBehindTheInputThatASlowNodeHolds` and `SlowNodeWatermarkTest`.
- **Cost.** Such a delay, also one of an overloaded machine, postpones windows by event time by 10 s.
