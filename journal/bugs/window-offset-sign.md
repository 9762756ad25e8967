# A window offset lost its sign

Found by an independent test of the SQL planner and engine.

With `INTERVAL -'5:30' HOUR TO MINUTE`, days began at 05:30 UTC instead of 18:30.

**Cause.** Calcite's `intervalToMillis` reads only the quoted text. The other intervals go through `Literals`, which applies the sign.

**Fix.** The sign is applied, and `-INTERVAL '5:30' HOUR TO MINUTE` is accepted too.

**Test.** `WindowSyntaxTest.plansTableFunction`.

**Cost.** Feature level 2. A stored view keeps its windows until it is replaced.
