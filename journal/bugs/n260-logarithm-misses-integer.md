# N260: logarithms of exact powers missed their integer

**Found by** the independent SQL tester. `FLOOR(LOG(10, 1000))` was 2, and `CEIL(LOG2(536870912))` was 30.

**Cause.** Both compiled to a quotient of two rounded natural logarithms.

**Fix.** `LOG` is a function of the engine, in plan version 3. It returns the nearest integer if that power of the base is the argument, and uses `log10` for base 10. [Stored views](n261-upgraded-plan-differs.md) get it too.

**Test.** `ScalarExpressionTest`.

**Cost.** One `pow` per call. Other results of base 10 can change in their last bit.
