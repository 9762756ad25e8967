# N15: a column change kept waiting for dropped views

**Found by** the independent core tester. After the views of 7, 11, 13 and 59 s were dropped, a new view's effective time was 26,354 s away.

**Cause.** The switch of a table's columns was scheduled once, and every later view had to wait for it.

**Fix.** After each script, the switch moves to the first boundary of the remaining views, and waiting views start with it.

**Test.** `CatalogSwitchTest.columnChangeDoesNotWaitForADroppedView` and `CatalogModelTest`.

**Cost.** A column change can then apply before the time that its response named. While the delaying views exist, or one of the table's views is moving between tables, new views still wait.
