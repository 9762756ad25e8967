# An added column restarted a deduplication with `*`

Found by an independent test of running state. The script succeeded, and the view then published a key for the second time.

`ViewUpdater` keeps such a state by writing the view's columns into its text ([design](../changes-of-definitions.md#a-deduplication-with-)). It missed three cases:

| Trigger | Cause | Fix |
|---|---|---|
| The manual's repair of a dead letter | It required an unchanged query, and ignored `AddedColumns` | It requires unchanged `SELECT` lists, and compares the plans as the sequencer does |
| A named query that the view reads gets a column | It examined only the views of changed tables, and those that the script states | It also examines the readers of a replaced view |
| `ALTER TABLE ADD` with `SELECT DISTINCT *` | An outer `SELECT` cannot remove a key | The `*` is replaced by the running keys |

`DependentViewTest` has a test for each, and one in which another `SELECT` list publishes the column.

Cost: the view lacks the column until a replacement names it. The planner binds its text up to three more times, but only if the state would otherwise restart.
