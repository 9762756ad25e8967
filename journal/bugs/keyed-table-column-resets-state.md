# An unread column of a joined table made a later script discard running state

Found by an independent test of stateful queries.

After `ALTER TABLE ADD` on a keyed table, a new `HAVING` restarted a window of 7 days.

**Cause.** The type of a lookup lists the table's columns, and plans were compared with their types.

**Fix.** `PlanComparison` ignores the members of a row that is only passed on. Narrowing the type in the planner would have made every stored plan differ once more. It applies from feature level 2.

**Test.** `DependentViewTest.unreadColumnOfAKeyedTableKeepsTheState`, `ScriptSequenceTest`.

**Cost.** None.
