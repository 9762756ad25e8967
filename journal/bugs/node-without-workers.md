# A node that no worker can reach delays every window (open)

Found by an independent test of the core. In a burst, one of three nodes lost its links to the worker hosts, and kept those to its peers. Windows were 1.6 to 2.1 s late while that lasted, and exact.

The node keeps its input, and the others compute it only after each slice has closed. Admitting those shards without the hedge budget changed nothing (1.7 to 1.8 s), and was undone.
The likely fix is to start them while the slice is open, as for an overdue leader, and to move the node's partitions.

Test, expected to fail: `NodeWithoutWorkersTest`.
