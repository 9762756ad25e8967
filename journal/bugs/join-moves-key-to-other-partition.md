# Adding or removing a join moved a key to another partition

Found by a review of the stated limits.

The rows of one Kafka key lost their order at the replacement.

**Cause.** A join of one row with many has further, hidden group keys. Partitions were matched by all group keys, and such a join hashed the hidden ones.

**Fix.** Versions are matched by the names in their Kafka key, and such a join hashes that key as a plain aggregation does. It applies from feature level 2.

**Test.** `ScriptSequenceTest` checks each key's partition through changes between four shapes.

**Cost.** If its join keys are not in its Kafka key, such a view has a chunk for each pair of result group and partition. One that was created at level 1, or that ranks by such a join key, still moves its keys when the join is removed.
