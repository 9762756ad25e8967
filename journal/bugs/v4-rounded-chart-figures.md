# V4: charts rounded large numbers

**Found by** a review of the dashboard in Chromium. The maximum and the value under the cursor differed from the table.

**Cause.** Both went through a double. So did every number in a browser whose `JSON.parse` gives no source text.

**Fix.** Numbers are quoted before parsing, compared as text and shown as text.

**Test.** `DashboardHistoryIT.figuresAreExactInABrowserWithoutJsonSourceText`.

**Cost.** None.
