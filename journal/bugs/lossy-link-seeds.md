# Lossy links over many seeds

`SlowNodeTest` checks its limits for lossy links on a few seeds. We ran those cases on 250 others, of which four exceeded a limit.

| Case | Seeds | Failures | Cause | Fix |
|---|---|---|---|---|
| One of three or eight nodes loses 30% of its packets | 210 | A commit gap of 268 ms | The leader did not reach the lossy voter, which had reported that it reached both others. So the leader handed over to it | A successor must be reachable from the leader |
| The same | | Twice, work returned after 12 s instead of 6 | A deposed leader got its work back right after its silence, and lost it again, which counted as a relapse | A silence restarts the recovery time |
| All of five nodes lose 10% | 40 | 7 changes of the leader, against 6 | There was one handover. The test also counts each time that its observer has no feed for 1.2 s, as two changes | None: TCP's retransmissions take that long |
