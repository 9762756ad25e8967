# An updating view computed each second of an outage

**Found by** a review of the design. After a stop of a week, the view committed 604,800 empty windows before it published a new event.

**Cause.** A step without input gets an interval if its window has earlier input, which in an updating view is always so, although such a step has no rows.

**Fix.** From feature level 2, more than 16 such steps in a row get no intervals. They are published as one run, or after a long gap as one window. Their receipts take the counts from the state log.

**Test.** `StateLogTest.updatingViewPublishesAnOutageAsOneWindowWithItsCounts`.

**Cost.** None.
