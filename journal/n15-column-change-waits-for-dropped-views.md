# N15: a column change kept waiting for dropped views

**Found by** the independent core tester. After the views of 7, 11, 13 and 59 s were dropped, a new view's effective time was 26,354 s away.

**Cause.** The switch of a table's columns was scheduled once, and every later view had to wait for it.

**Fix.** The switch happens at once when the last view that it was scheduled with is dropped.

**Test.** `CatalogSwitchTest.columnChangeWaitsUntilItsLastViewIsDropped` and `CatalogModelTest`.

**Still open.** While such a view remains, new and replaced views wait, as their `effective_time` says. A fix needs slices that are read by two definitions of their table.

**Failed attempt.** Moving the switch to the first boundary of the remaining views changed them before their acknowledged time. The tester of the fix got a total of NULL instead of 100
from a producer that still sent the old column.
