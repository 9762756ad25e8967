# N122: concurrent readers of monitoring routes ended a node

**Found by** the independent limits tester. With 10,000 groups on 35 views, two scrapes of `/metrics` exhausted a heap of 768 MiB. The README of release 0.4.0 listed it as a half of N29.

**Cause.** A response counted against a bound only once it was complete, any number were built at once, and the lag series had no limit.

**Fix.** The routes for metrics, groups, the catalog, a table and activity each build one response at a time. Each lag gauge has at most about 1 MiB of text, worst lags first. `/v1/consumer-groups` builds no JSON tree.

**Test.** `ResponseMemoryTest`.

**Cost.** Readers queue, and get 429 after 10 s. Beyond about 10,000 pairs of a group and a topic per node, the smallest lags are not in `/metrics`.

**Not covered.** The size of one response of `/v1/consumer-groups` or `/v1/catalog` is bounded only by the state that it describes.
