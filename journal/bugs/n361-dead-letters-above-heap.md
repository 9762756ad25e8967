# N361: committed dead letters above the heap end the nodes

**Found.** By the developer of M3's recovery, from the code.

**Showed.** A node with 3 GiB acknowledged 30 records of 500 kB that each fail in 60 views, and was killed. With 768 MiB it exited at both starts, and with 4 GiB it published them.

**Cause.** Only groups move to temporary files. A second's dead letters stay in the combiner, travel as one contribution and are merged in memory. Admission bounds them, so this needs input that 0.2.0 accepted, or a lower heap than at its admission.

**Not fixed.** No data is lost, and a larger heap publishes the window. A fix must spill in both stages, and change how a view's dead letters move to its table's, which every window with a dead letter does. That risk to ordinary windows outweighs this case.

**Test.** `OversizedWindowTest.deadLettersArePublishedWithAHeapSmallerThanTheirRows` is expected to fail, and the same input passes with 768 MiB.

**Later.** [Measured memory](../measured-memory.md) replaced reservations and dry runs, and spills top-k rows and dead letters too.
