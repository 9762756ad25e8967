# A join after the aggregate published nested columns unconverted

Found by an independent test of the SQL planner and engine.

An `ARRAY<ROW<...>>` of a keyed table was published as the producer's text, with a member that the table does not declare.

**Cause.** Only views without an aggregate formatted their nested columns.

**Fix.** All views do. Refusing them would have broken running views.

**Test.** `LookupJoinTest.joinAfterTheAggregatePublishesOnlyDeclaredMembers`.

**Cost.** Feature level 2.
