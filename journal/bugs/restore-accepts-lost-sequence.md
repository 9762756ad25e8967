# A producer continues through a restore that lost its events

**Found by** an independent test of the operator's tools. A librdkafka producer first wrote after a backup. The restored cluster accepted its sequence 10 without 0 to 9, so it never learned of the loss.

**Cause.** An unknown producer may resume at any sequence if a producer with a higher id has ever expired. Ids are random, so in an old cluster that holds for nearly all.

**Fix.** For 7 days after a restore or a forced recovery, no unknown producer resumes in a table that the backup has. After that time its state would have expired anyway. Tables that are created later are not affected, so a producer still continues in a table that is created again.

Resetting the highest expired id at the restore was the first idea. It fails in any cluster in which producers expire steadily: the next expiry raises it again.

**Test.** `ProducerTableTest.unknownProducerOfARestoredTableResumesOnlyOnceItsStateWouldHaveExpired`.

**Cost.** Feature level 2, which a restore now always has. In that week, a producer that was idle for over 7 days gets the same error.
