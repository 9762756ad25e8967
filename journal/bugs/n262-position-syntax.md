# N262: POSITION refused a subscript

**Found by** the independent SQL tester. `POSITION(a[1] IN s)` was a syntax error, and so was `POSITION(a || b IN s)`.

**Cause.** Calcite's grammar takes only an atomic expression before that `IN`.

**Fix.** `ScriptParser` passes such a call to the parser as `LOCATE(search, text)`, with unchanged positions.

**Test.** `ScalarExpressionTest` and `LargeUnnestTest`.

**Cost.** A type error in such a call names `LOCATE`.
