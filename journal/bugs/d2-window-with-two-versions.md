# D2: one window had two versions of its view

**Found by** the independent dataflow tester. A view moved to a new table, the old table was dropped, and the view was replaced again in the same window. The total was 510 instead of 10, or two nodes halted at every start.

**Cause.** The earliest switch came from the latest slices of the view's tables. A dropped table has none, so the open window counted as empty.

**Fix.** A switch also follows every window of the view that has input. Entries of version 4 replay under the old rule, so a new leader sends `RestoreWindowVersion` for each window that they damaged.
The window gets its first version back, and loses the input of the new table, which the corrected rule would not have given it.
Three nodes that 0.2.0 had left in the crash loop started with this release, and published the total of 10.

**Test.** `CatalogModelTest` compares random changes of tables and views with the list of acknowledged effective times. With the old rules, 20 of 60 seeds failed; with the new ones, none of 1,000. `CatalogSwitchTest` covers the repair.

**Cost.** None in new clusters. The repair needs versions of equal length, and a log from before the damage: a snapshot of 0.2.0 does not hold the first version.
Without it, a merge that cannot decode a pane stops and logs that the view must be dropped, and the node keeps running. That path was not run on real processes.

**Rejected.** A repair inside the state machine at the first new entry would let a voter that started from a later snapshot diverge. Skipping the undecodable pane would publish a partial window.
