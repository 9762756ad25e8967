# B5: added nodes were ready without their replicas

**Found by** the independent operations tester, who added two nodes to one with 700 MB of results, waited until all were ready, and killed the first. Published results were lost.

**Cause.** Readiness waited only for chunks that already listed the node as a replica. A new node is listed after it has copied a chunk, so it waited for nothing.

**Fix.** A starting node also waits for each chunk that has too few replicas, until it or another node has taken one. Chunks that no node can read are excepted.

**Test.** `ChunkRepairTest.addedNodesAreReadyOnlyWhenTheyHoldTheirReplicas`. Its first version passed without the fix, because 100 simulated chunks are copied faster than a node joins.

**Cost.** When a cluster grows to two or three nodes, readiness takes as long as copying all results. One of three nodes that returns first copies what it missed.
