# N3: another table's producers evict retry state

**Found by** the independent core tester. With 45,000 HTTP producers on one table, a retry to a table with 6,002 counted twice after 10 minutes, although the documents promise 7 days.

**Cause.** Past one table's capacity in all tables together, each table was cut to an equal share.

**Fix.** From entry version 5, a table forgets a producer only by age, or for a new one at its own limit. [N4](n4-producer-state-exhausts-heap.md) bounds the total.

**Test.** `ProducerTableTest.otherTablesEvictNoStateOfATableWithinItsLimit` failed under the old rule, which the replay of old entries keeps.

**Cost.** Several tables with many short-lived producers hold more memory.
