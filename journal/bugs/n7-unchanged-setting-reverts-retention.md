# N7: an unchanged setting reverted the retention

**Found by** the independent core and operations testers. During a rolling change from 10 s to 7 days, a node restarted with its old file, and the results were deleted.

**Cause.** A node compared its setting with the last one of any node.

**Fix.** It compares it with its own previous one. A new node does not lower a limit that another member's setting holds.

**Test.** `ConfiguredLimitTest`.

**Cost.** None.
