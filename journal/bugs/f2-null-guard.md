# F2: a NULL guard did not guard

**Found by** the independent SQL tester. `kind = 'purchase' AND CAST(detail AS INT) > 100` made a record without `kind` a dead letter, also when the guard was in a subquery.

**Cause.** `AND` continued after a NULL operand, to tell NULL from FALSE, although a filter treats them alike. The filters of nested queries are one conjunction.

**Fix.** The compiler passes down what the consumer distinguishes (`Demand`), through `NOT`, `OR`, `CASE`, `IS TRUE` and comparisons with a constant.
The plan is unchanged, so stored views are corrected too.

**Test.** `GuardTest`, and guarded conditions in `DuckDbComparisonTest`.

**Cost.** A conjunction that is both a filter and a value is combined twice. Its operands are still shared.
