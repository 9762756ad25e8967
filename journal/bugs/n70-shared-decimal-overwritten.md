# N70: a decimal that two views share was read from released memory

**Found by** the independent SQL tester. Beside one event of 6 MB, `SUM(price * quantity)` was 10000 in the first view and 2100 in the last, without an error.

**Cause.** Past 32 MiB of computed strings, an executor truncates its arena between two views, and invalidates the cached strings. A decimal above 64 bits
is stored in the arena too, and stayed cached.

**Fix.** `ValueVector.isSlice` says which values are in the arena, and all of them are invalidated. The other truncations start a new batch, which discards the whole cache.

**Test.** `LargeRecordTest.aSharedWideDecimalIsExactAfterStringsAreReleased`.

**Cost.** None.
