# D1: a replaced view returned to its old query

**Found by** the independent dataflow tester. A script inserted `net_amount` before `amount` and replaced `SUM(amount)` by `SUM(net_amount)`. After the next change of the table, the view summed 120 instead of 100.

**Cause.** Plans refer to columns by index. The two plans were equal, so the catalog kept the old text, which the next change compiled.

**Fix.** The old text stays only if its query has the same syntax tree. A twin let text and plan drift apart too: a new column could take over an alias in `GROUP BY`, or a name in another case.
`ViewCompiler` compiles the view with and without the new names, and refuses the change if the plans differ. It also refuses to compile a text that 0.2.0 left behind, if that reads other columns than the plan or, as the tester of the fix showed, names a column that is gone.

**Test.** `ReplacementTest` runs random scripts. After each, every view has its latest query, and its text compiles to its plan.

**Cost.** A change of a table compiles an affected view up to four times. A new column with the name of an alias needs a replacement of that view in the same script.
