# The documented repair of a dead letter discarded all totals

Found by an independent trial of public reports' cases.

The manual said to add a column, and then a `WHERE` to every view. A total of 920 became 20, and `spillway sql` printed its usual line.

**Cause.** Any other `WHERE` was another aggregate, and no response said which states began again.

**Fix.** A condition on a column that the same script adds keeps the state if it holds for NULL, since it would have removed no earlier event (`AddedColumns`). The manual now uses one script. It applies from feature level 2. At every level, the response has `state_start_time` for each view that restarts, and the command prints it.

**Test.** `ReplaceViewIT.responseNamesOnlyTheViewsWhoseStateBeginsAgain`, `DependentViewTest`, `SqlMessagesTest`, `ScriptSequenceTest`.

**Cost.** With two scripts the state still begins again, because events between them can have set the column.
