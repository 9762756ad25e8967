# N76: an added column changed an open window

**Found by** the independent SQL tester. After `ALTER TABLE ADD coupon`, `{"product_id":7,"properties":{"coupon":"X"}}` is a wrapper. Of two such events in one window, the first was counted and the second was a dead letter.

**Cause.** Every declared column is evidence in the wrapper check, but an added one reached the next slice of every view.

**Fix.** From entry version 7 on, `ViewColumns` notes the column count of each window that has input, and the slice's plan carries it. An executor decodes a record once for each count.
A record is a dead letter of the table if it is invalid with all of them, and otherwise of the views that reject it.

**Rejected.** Switching every added column at the common boundary of all views would delay each `ALTER TABLE ADD` by up to a day. Delaying only the check would keep rejecting events in new views
after `ALTER TABLE ADD properties ROW<...>`, which is the remedy that the dead letter names.

**Test.** `CatalogSwitchTest.addedColumnDoesNotReachAnOpenWindow`, `EnvelopeTest.openWindowKeepsTheColumnsThatDecideWhatIsAWrapper` and `CatalogModelTest`.

**Cost.** For up to the longest window, events are decoded twice, and executors load one more plan for each window length. Plan version 3 and snapshot version 8 hold the counts.
