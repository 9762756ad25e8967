# V2: a replaced view showed NULL as a current value

**Found by** a review of the dashboard in Chromium. After a drop, the old view's rows also stayed among the new ones.

**Cause.** The history kept its first definition, and a missing member was printed as NULL.

**Fix.** The catalog gives each view's id. The history reloads after a replacement and ends after a drop, and rows with earlier columns give way to a notice.

**Test.** `DashboardHistoryIT.historyFollowsAReplacementAndEndsAtADrop`.

**Cost.** Rows with earlier columns are not shown.
