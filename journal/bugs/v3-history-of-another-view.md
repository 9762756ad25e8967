# V3: a history showed another view's figures

**Found by** a review of the dashboard in Chromium. A top seller's revenue of 51.10 opened as 1.23.

**Cause.** For a top-k view, the page chose any unranked view with the same table and key names, whatever its filter.

**Fix.** The history is always that of the clicked view.

**Test.** `DashboardIT.clickOnATopItemShowsTheHistoryOfThatView`. Its predecessor asserted the other view, and read rows that other tests wrote.
It compares the exact rows and their count with the HTTP API, and checks the unranked sale in the history of the other view.

**Cost.** The history of a top-k view has only the windows in which the key ranked.
