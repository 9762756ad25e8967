# N11: a consumer skipped the first rows of a recreated view

**Found by** the independent client tester. A consumer at offset 100 received 200 of the new view's 300 rows.

**Cause.** Offsets began at 0 again, and older Fetch versions name a topic only by its name.

**Fix.** A new view continues the offsets of the dropped one with its name. An old position is then its first row, or out of range.

**Test.** `CatalogSwitchTest.viewContinuesTheOffsetsOfADroppedOneWithItsName`.

**Cost.** The state holds the offsets of up to 4,096 dropped names.
