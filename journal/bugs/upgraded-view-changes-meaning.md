# A stored pattern changed its meaning when its view was compiled again

Found by an independent test of the operator's tools.

After the upgrade from 0.6.0, a view with `(?i)émilie` counted 3 events, and a new reader of it 1. Removing an unused column changed the view itself.

**Cause.** The upgrade converted the plan, but not the text, from which readers and changes of the table compile.

**Fix.** A view whose text does not compile to its plan keeps that plan when columns only move, and any other use of the text is refused. At feature level 2, `PlanReconciliation` writes the converted patterns into the text. Of 59 views of 0.6.0 with different expressions, 4 differed at level 1, and only the cast to `DATE` afterwards.

**Test.** `PlanReconciliationTest`.

**Cost.** A view with a cast to `DATE` from 0.6.0 must be replaced before it gets a reader. SQL files with the old pattern are reported as different from the catalog.
