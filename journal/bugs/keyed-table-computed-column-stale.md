# Views kept the replaced computed column of a keyed table

Found by an independent test of stateful queries, and two others.

After `gross AS price * 2` became `* 3`, joining views kept the old factor (also `join-keeps-replaced-computed-column`, `keyed-computed-column-stays-old`). A new column could make a view's text ambiguous (`keyed-added-column-invalidates-view`).

**Cause.** A view counted as dependent only on the tables that it scans.

**Fix.** `ViewUpdater` compiles each view whose text reaches a changed table, and keeps its plan if the result is equivalent. `spillway upgrade` corrects a stale view unless that would restart its state.

**Test.** `DependentViewTest.joinFollowsTheComputedColumnsOfItsKeyedTable`, `ScriptSequenceTest`.

**Cost.** `ALTER TABLE` compiles each dependent view once.
