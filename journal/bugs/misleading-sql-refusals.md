# Five refusals of SQL were wrong or misleading

Found by independent tests of the limits and the planner, and by a trial of cases from public reports.

190 nested calls were refused although 200 are documented. `DATE_FORMAT(t, 'ppHmm')` gave status 500. An alias before `FOR SYSTEM_TIME`, `WITHIN GROUP`, and a lookup inside the windows of a second aggregation got advice that did not apply.

**Cause.** The parser had an undocumented limit of 64 parentheses, the JDK throws `ClassCastException` for that pattern, and the other three fell through to general messages.

**Fix.** The limit is 264: of 21 forms at a depth of 255, the slowest took 0.3 s to plan. The others have messages of their own.

**Test.** `SqlPlannerTest.acceptsParenthesesUpToLimit`, `RefusalTest` and `LookupJoinTest`.

**Cost.** None.
