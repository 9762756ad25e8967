# Long computed sort keys end the nodes

**Found by** an independent test: a top-k of 2,500 rows that is ordered by `LPAD(MAX(s), 500000, 'x')`, and one batch of 3,000 small events. A node with 768 MiB exited within seconds.

**Cause.** `TopKSelector` kept the encoded sort key of each retained group. The memory pool counts only the groups, and a computed key can be any multiple of its group.

**Options.** A limit on the key would have omitted valid groups from the result. Instead, keys beyond the size of the table are truncated, and computed again when their prefixes are equal.

**Test.** `RankingMemoryTest`.

**Cost.** None while the keys are no larger than the table. Truncated keys with a common prefix are computed O(log k) times each, so the example takes minutes of CPU time on its view's own thread.
