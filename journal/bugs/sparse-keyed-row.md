# A sparse keyed row became a dead letter

Found by an independent test of the limits, before the release of feature level 2.

A row of 165 kB had an `ARRAY` of 5,000 `ROW`s, each with one of 30 declared members. It was acknowledged, and then became the dead letter `the row exceeds 4194304 bytes`.

**Cause.** [The check of elements](keyed-row-with-wrong-element-type.md) stored them in the form of a result, which has every declared member.

**Fix.** The stored form omits NULL members at any depth. `StoredValueFormatter` adds them for a read, and a join already adds them when it formats a result. A read cannot use `NestedValueWriter`, which would convert or refuse the unchecked text that level 1 has stored.

**Test.** `KeyedTableTest.nullMembersOfElementsDoNotCountTowardsTheRowLimit`, `readOmitsNullMembersThatWouldExceed16Mebibytes` and `readAddsNullMembersAndKeepsUncheckedText`; `LookupJoinTest.joinPublishesTheNullMembersThatAreNotStored`.

**Cost.** A read parses the collections of its row. It returns a column without its NULL members if they would make the row exceed 16 MiB, because 4 MiB of `{}` elements could otherwise take a gigabyte of a node's heap. A read of a row of level 1 also gains the NULL members of elements that have only declared members.
