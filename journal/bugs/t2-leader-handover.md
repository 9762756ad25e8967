# T2: a leader's shutdown paused commits for over 30 ms

**Found by** the independent review of loosened test limits. `FailoverTest` had allowed 30 ms, and a handover took 31 ms on average.

**Cause.** Twelve network hops followed the old leader's last commit: the request to campaign, the votes, an empty request with which MicroRaft probes each follower,
the term's first entry, the announcement, the heartbeats with the proposals, their entry and the feed.

**Fix.** The steps now overlap. The pause in the simulator, with hops of 1 to 5 ms, after each change in turn:

| Change | Seeds | Median, ms | 30 ms or more |
|---|---|---|---|
| Before | 400 | 31 | 72% |
| The request to campaign follows a last entry at once, and the successor collects heartbeats while its first entry commits | 400 | 23 | 4.5% |
| It sends that entry without a probe, and keeps a request to campaign that precedes its entries | 1,000 | 18 | 0.1% |
| The old leader sends the successor its missing entries without waiting for an answer | 1,000 | 18 | 0.6% |
| The first request repeats the entries that were in flight, and the last entry waits for a free slot | 2,000 | 18 | 0.25% |

**Wrong guess.** We expected the third change to cut the tail. But the successor then won before the other voters had the last entries, which they refused from the old
leader, so MicroRaft probed them backwards. In what remains, up to 34 ms, most hops and syncs are slow at once, as far as the traces before the last change show.

**Test.** `FailoverTest.shutdownOfTheLeaderPausesCommitsAsBrieflyAsThatOfAFollower`, unchanged.

**Cost.** Two more uses of MicroRaft's internals. No format changes.

**The tail.** In 1,000 further seeds, two paused for 30 and 31 ms. Their logs show one election each and no retry. Eight hops of up to 5 ms can exceed the limit by themselves.
