# Failure timeouts

**Decision:** 400 ms for both node and Raft heartbeats, doubled for each recent fence, registration or election, up to fourfold,
with a memory of 15 s. Nodes start with a 1,280 MB heap that grows in small steps.

| Option | Result on separate machines |
|---|---|
| 240 ms and 300 ms, fixed | At 3 million events/s one false suspicion cost the survivors enough CPU to cause the next. Results fell 45 s behind |
| 400 ms and 400 ms, backoff up to eightfold | No cascade. But a real failure soon after another would wait 3.2 s |
| The same, up to fourfold | Chosen. The cap is reasoned, not measured against eightfold |

Overloaded nodes without workers were still fenced with 400 ms. The collection logs showed the cause: the heap grew inside a pause,
which took 588 ms in one case and 1.1 s at worst, probably from page faults on these virtual machines. We had assumed that
pauses depend only on live data. A larger initial heap and small steps removed them.

The [soak](../docs/performance.md#soak) had no false suspicion, with backoff up to eightfold, which it never used. Its longest
pause leaves room for a shorter timeout, but it ran on only five nodes, and we did not repeat it with one.

The price is that detection alone takes most of the 500 ms limit when a node pauses. Stock clients then add their own request
timeout, which was 1 s in these runs.
