# V5: the history of a wide view froze

**Found by** a review of the dashboard in Chromium. At 150,000 keys per window it stood still for over 20 s, without a notice.

**Cause.** New windows, and the check for staleness, waited until all five minutes were loaded.

**Fix.** New windows come before each older page, a slow page halves the next, and the caption is updated every second.

**Test.** `DashboardHistoryIT.slowPagesDelayNoNewWindowAndAStalledHistoryIsNotCurrent`, which delays the responses. It was not repeated with 150,000 keys.

**Cost.** Older windows of a wide view arrive later.
