# V6: minor faults of the dashboard

**Found by** a review of the dashboard in Chromium. A long token hid the form, Enter opened another key, empty and padded keys could not be opened, short windows had equal times,
base64 was not labelled, and long values broke the layout.

**Cause.** Status 431 did not show the form, and the focus stayed with a position in the table. The others were omissions.

**Fix.** Each is corrected directly. The focus now follows its key.

**Test.** `DashboardHistoryIT` and `DashboardHealthIT`. The wrapping of long values has no test.

**Cost.** Find no longer trims the spaces of a string key.
