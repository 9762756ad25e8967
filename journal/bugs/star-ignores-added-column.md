# SELECT * ignored an added column

Found by an independent test of stateful queries, and an independent trial of public reports' cases.

The rows lacked the column (also `star-omits-added-column`). A new reader of a deduplication found no state to copy, and published duplicates (`added-column-breaks-state-copy`). Valid scripts were refused (`add-column-refused-by-deduplication-reader`).

**Cause.** An appended column compiled no view again, so text and plan diverged. The check for captured names took any difference of plans for a conflict.

**Fix.** Views are compiled again, and the check compares values, not names. A deduplication with running state would need two more aggregates, and so a new state. It gets a text that lists its columns instead. See [changes of definitions](../changes-of-definitions.md).

**Test.** `DependentViewTest`, `PlanReconciliationTest.starCatchesUpWithAddedColumnsUnlessStateWouldBeLost`.

**Cost.** Such a deduplication publishes the column only after a replacement, which restarts it.
