# N16: a node that was drained while it started never exited

**Found by** the independent core and operations testers.

**Cause.** The steps of a start retried their commands, which a removed node can never commit.

**Fix.** Each step ends when the node is removed.

**Test.** `DrainedStartIT` drains a node while it waits in a step of its start.

**Cost.** None.
