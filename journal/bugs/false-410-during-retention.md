# A read of the oldest windows failed while retention deleted them

**Found by** a review of the stated limits. `GET /windows` without `from` could answer 410.

**Cause.** Windows are listed first and read afterwards. A deletion in between gave 410 for the first window, closed the connection for a later one, and ended a stream `from=earliest` with `expired`.

**Fix.** A page is listed again if its first window is gone, and ends before a later one that is, so `next_from` now follows the windows. A stream `from=earliest` passes deleted windows until it has sent one.

**Test.** Three tests of `EventStreamTest` whose names end with `ExpiresAfterItsListing`.

**Cost.** None.
