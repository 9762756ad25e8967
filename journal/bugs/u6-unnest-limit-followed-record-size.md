# U6: an ordinary event exceeded the limit of UNNEST

An event of 646 bytes, with a URL of 300 characters and 80 product ids, was a dead letter of a view that groups by both.

**Cause.** The strings of a record's rows could have 32 times the record's bytes, because admission predicted memory from the size of a batch. A long key beside short elements exceeds any small factor.

**Fix.** The limits are absolute: 4,194,304 elements, and 64 MiB of strings, which is a fifth of what an executor allows for one record. They only stop a record that multiplies two large members.

**Test.** `LargeUnnestTest.longKeyMayRepeatInEachRow` and `recordAboveALimitCountsNoElement`.
