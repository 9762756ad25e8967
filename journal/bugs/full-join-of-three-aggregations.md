# A FULL JOIN could not feed a second one

Found by a trial of cases from public reports.

It was refused with a demand for equalities that the query had.

**Cause.** A hidden key tells apart the rows with a NULL key, and no `ON` can name it.

**Fix.** A strict equality needs no match for that key, and a further `FULL JOIN` derives its own from it.

**Test.** `DuckDbComparisonTest.chainsOfAggregationsMatchDuckDb`.

**Cost.** Feature level 2.
