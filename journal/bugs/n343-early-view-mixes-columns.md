# N343: a view that started early read one window by two table definitions

**Found by** the independent operations tester. A view of 10 s was created while a column change was scheduled for second 45. Equal events in that window gave two different rows, or 42 dead letters and 45 counted events.

**Cause.** The fix of [N15](n15-column-change-waits-for-dropped-views.md) compared only the columns that the view reads, although any declared column can change how a record is unwrapped. `CatalogModelTest` allowed this case.

**Fix.** From entry version 8 on, a view starts early only if each scheduled change is a boundary of its windows. Otherwise it starts at its first boundary after the last one.

**Test.** `CatalogSwitchTest.viewWaitsForAColumnChangeInsideOneOfItsWindows`, and `CatalogModelTest`, which now requires the same columns in all slices of a window. Both failed before. The tester's script passes in both variants.

**Cost.** Such a view waits, as it did before 0.5.0. Its `effective_time` says so.
