# N15: a column change kept waiting for dropped views

**Found by** the independent core tester. After the views of 7, 11, 13 and 59 s were dropped, a new view's effective time was 26,354 s away.

**Cause.** The switch of a table's columns was scheduled once, and every later view had to wait for it.

**Fix.** The switch happens at once when the last view that it was scheduled with is dropped.

**Test.** `CatalogSwitchTest.columnChangeWaitsUntilItsLastViewIsDropped` and `CatalogModelTest`.

**While such a view remains.** New and replaced views still waited. From entry version 7 on, one that reads only columns with the same name and type on both sides of the switch starts at its next boundary.
`ViewColumns` gives it the old column indexes in the slices before the switch. Tests: `CatalogSwitchTest.newViewStartsBeforeAScheduledColumnChange`, and `CatalogModelTest`, whose views now read a column.

**Limits.** A view that reads a changed column waits, since producers send that column only from the switch on: reading it earlier would give NULL, as in the attempt below.
So does a view with the switch inside one of its windows; see [N343](n343-early-view-mixes-columns.md).

**Failed attempt.** Moving the switch to the first boundary of the remaining views changed them before their acknowledged time. The tester of the fix got a total of NULL instead of 100
from a producer that still sent the old column.
