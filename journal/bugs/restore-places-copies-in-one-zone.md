# Restored nodes are ready while one zone has all copies

**Found by** an independent test of the operator's tools. Nine restored nodes in three zones were all ready, and the loss of one zone then made about 1,100 of 26,800 chunks unreadable.

**Cause.** A restore puts each chunk on three consecutive node ids, because no seed knows the others' zones. Repair moved the chunks later, but readiness did not wait for it.

**Fix.** A starting node is not ready while any chunk has all its copies in one zone and a node of another zone could take one. The last node to register knows all zones, so "each `/readyz` returns 200" implies the spread. The same now paces a rolling restart that introduces zones.

Passing the zones to `spillway restore` would avoid the copying, but only for operators who know the option.

**Test.** `ZoneTest.nodesAreNotAllReadyWhileOneZoneHasAllCopiesOfAChunk`.

**Cost.** Readiness after a restore waits until up to a third of the backup has been copied once more, unless consecutive ids are in different zones.
