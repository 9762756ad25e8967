# A keyed table stored elements of a wrong type

Found by independent tests of the state and of cases from public reports (also `keyed-table-stores-wrong-element-type` and `debezium-date-array-unreadable`).

`{"category_ids": ["lamps"]}` replaced a valid row, and each valid event that then joined the element became a dead letter. So did Debezium's day numbers in an `ARRAY<DATE>`.

**Cause.** An `ARRAY` or a `MAP` was stored as the producer's text, and converted only when a view read it.

**Fix.** `ChangeDecoder` writes it with `NestedValueWriter`, as a result has it. A check alone would not do, because only the table's format says that a number counts days. The stored row also loses its undeclared members.

**Test.** `KeyedTableTest.elementOfAnotherTypeChangesNothing` and `elementsAreStoredInTheFormOfTheirType`.

**Cost.** Feature level 2. Earlier rows keep their text until they are written again. The limit of 4 MiB applies to the converted row, which can be longer.
