# N122: concurrent readers of monitoring routes ended a node

**Found by** the independent limits tester. With 10,000 groups on 35 views, two scrapes of `/metrics` exhausted a heap of 768 MiB. The README of release 0.4.0 listed it as a half of N29.

**Cause.** A response counted against a bound only once it was complete, any number were built at once, and the lag series had no limit.

**Fix.** The routes for metrics, groups, the catalog, a table and activity each build one response at a time. Lags are streamed from a `LagTable`, which is updated in place, so slow readers share one copy and no text is in memory.
A catalog's text is bounded by its budget.

**Test.** `ResponseMemoryTest`. One of its tests fails if a route builds several responses at once, and the other if lags are not streamed. In the tester's case, four concurrent readers each get all 78 MB of `/metrics` and 31 MB of `/v1/consumer-groups`.

**Cost.** Readers queue, and get 429 after 10 s. A streamed response counts against the limit of open reads, and its lags can come from two refreshes.

**Failed attempt.** Exporting only the 10,000 worst lags broke sums over the series without notice. It also silenced `SpillwayConsumerNearRetention`, because abandoned groups with lost rows ranked above the live groups that were about to lose some.
