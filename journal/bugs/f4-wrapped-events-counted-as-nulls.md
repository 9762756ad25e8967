# F4: wrapped events were counted as one row of NULLs

**Found by** the independent input tester. It happened for an array member, two levels of objects, CloudEvents with a column `id`, and Debezium's truncates,
MongoDB events and envelopes with an added member. A declared `ts_ms` was NULL.

**Cause.** The check looked one object deep, and only in a record without any column. Debezium was recognized by a closed list of names that had to include `after`.

**Fix.** `WrapperCheck` searches undeclared members through objects, arrays and encoded JSON, and compares the columns that it finds with the record's own.
Debezium is also recognized by `op` and `source`, and a column that `after` lacks keeps the envelope's value. The decoder runs the check only after it has seen a column's name inside another object, encoded JSON, `op` or `schema`.

**Test.** `EnvelopeTest` covers wrappers, each remedy, and sparse events. `JsonDecoderTest` compares the rule with a second implementation.

**Cost.** A record with such a nested name is scanned again unless it has the dominant shape. One with an undeclared `op` or encoded JSON always is. This was not timed.

**What no rule can decide.** `{"product_id":8,"user":{"id":5}}` is a sparse event and `{"id":"e","order":{"product_id":8}}` is a wrapper, with the same structure. Both count.
Refusing every nested column name was rejected, because it loses ordinary events with a `user.id` or a list of recommended products.
