# V1: a history mixed NULL and "null"

**Found by** a review of the dashboard in Chromium. A click on the string `null` showed both keys, and the chart showed NULL's values.

**Cause.** The key was kept as text, which `key.k=null` reads in both ways. A chart used each window's first row.

**Fix.** The history filters with `key_json`, and drops the failed rows of the key NULL, which every filter keeps. A chart shows each window's largest value.

**Test.** `DashboardHistoryIT.nullAndSimilarStringsHaveHistoriesOfTheirOwn`.

**Cost.** None.
