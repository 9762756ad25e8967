# A lost offset of a view that is created again

After a restore, a Kafka reader at a lost offset got `OFFSET_OUT_OF_RANGE` only until its view was dropped and created again. It then counted as a reader that had not finished the dropped view,
and continued at the successor's first row without an error. The gap had ended with its stream.

`DroppedOffsets` now keeps a name's gaps with its end offsets. Refusing every offset from before the restore would need no state, but would make a consumer group of the backup skip the successor's rows.
