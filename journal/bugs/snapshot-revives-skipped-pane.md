# A snapshot revives a skipped pane

**Found by** an independent review of the design, as a lead. It is real.

**Cause.** A snapshot did not say which intervals retain a slice, and loading gave it to every output that could take it. After a skip, another output can still retain the slice. A node that loaded a snapshot then created the skipped pane again, so the replicated states diverged.

**Fix.** Snapshot 11 lists the outputs of each slice. Deriving it from the restarts is not possible: a pane before a restart can still be pending.

**Test.** `StateLogTest.snapshotDoesNotGiveASkippedPaneItsSliceAgain`.

**Cost.** About a byte per slice and view in a snapshot. Feature level 1 keeps the fault, so run `spillway upgrade` before a skip if all nodes are running.
