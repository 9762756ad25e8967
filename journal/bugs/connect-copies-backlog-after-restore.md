# Kafka Connect copied a skipped backlog after a restore

With `auto.offset.reset=latest`, a table has no position for a partition until its first record. After a restore from before that record, the task started at the partition's beginning,
and the table counted the 100 records that the connector had skipped at its first start.

Each saved offset now carries the offset at which the copy began. The table's position cannot, because it is what the restore loses. If Connect crashes before it saves the first offset of a partition,
that number is unknown, and such a restore copies the backlog.
