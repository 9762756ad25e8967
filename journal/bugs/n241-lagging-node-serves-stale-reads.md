# N241: a lagging node answered reads from its old state

**Found by** reproducing an earlier lead. After a view was dropped and created again, a node that had not applied that yet answered 410 to the new view's `Last-Event-ID`,
which ends a subscriber for good. `GET /v1/retention` showed the old limits after another node had acknowledged new ones.

**Cause.** Only a 404 made a node catch up. So it also served the results of a dropped view, rejected a new column in `key.`, answered `windows/latest` with an older window than another node, and gave 404 to a drain of a node that had just joined.

**Fix.** Every read of results or of the retention first waits for a barrier in the log, as reads of the catalog did. A drain does so before it answers 404. `/v1/status` stays local, because it must answer during an outage.

**Test.** `ClusterApiTest`. On three real nodes, one paused during the changes, release 0.4.0 answered 410 in 4 of 12 rounds and an old retention in 7; now none.

**Cost.** Each read takes one commit, which concurrent reads of a node share. During an election it waits for the new leader. Open streams are not affected.
