# A condition on an added column filters windows of the old definition

**Found by** an independent test of the changes of definitions. One script added a column, a condition that holds while it is NULL, and another output. The open step by event time had the old outputs and the new filter: 18 of 84 events.

**Cause.** Such a condition keeps the view's state, so the view also kept its collector, whose filter applies to all open steps.

**Fix.** The collector is kept only if the condition is the whole change. Each window is then exactly that of the new definition, because the column was NULL before. With any other change, the steps from the switch get a collector of their own, and the state still continues.

**Test.** `AddedConditionIT`.

**Left.** With such a further change, a long window that continues its state includes the events from the script to `effective_time`, unfiltered.
