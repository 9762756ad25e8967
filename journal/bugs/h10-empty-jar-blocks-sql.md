# H10: an empty jar blocked all SQL on its node

**Found by** the independent tester of leads.

**Cause.** The upload loop waited for a jar of zero chunks to be stored, on the only planner thread.

**Fix.** The planner opens each jar as an archive first, and refuses the statement with the file's name. That covers truncated jars too.

**Test.** `PlannerJarsTest`.

**Cost.** None.
