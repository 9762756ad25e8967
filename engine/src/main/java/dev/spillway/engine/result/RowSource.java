package dev.spillway.engine.result;

import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.plan.Partitioning;

/** Rows that can be written in several steps. */
public interface RowSource {
  /** Appends the next rows until {@code writer} is full. Returns true if no row remains. */
  boolean writeRows(RecordBatchWriter writer);

  /** Returns the {@link Partitioning partition} of the rows that the last step appended. */
  default int getPartition() {
    return 0;
  }
}
