package dev.spillway.engine;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.ValueVector;

/** The vectors of a record's variables: those from the commit of its batch, and its change. */
final class RecordOrigins {
  private final ValueVector arrivalTimes;
  private final ValueVector partitions;
  private final ValueVector offsets;
  private final ValueVector rowKeys;
  private final ValueVector rowTexts;

  RecordOrigins(ByteArena arena, int capacity) {
    arrivalTimes = new ValueVector(DataType.TIMESTAMP, arena, capacity);
    partitions = new ValueVector(DataType.BIGINT, arena, capacity);
    offsets = new ValueVector(DataType.BIGINT, arena, capacity);
    rowKeys = new ValueVector(DataType.STRING, arena, capacity);
    rowTexts = new ValueVector(DataType.STRING, arena, capacity);
  }

  int getCapacity() {
    return arrivalTimes.values.length;
  }

  /** {@code recordIndex} counts from the start of the range's batch. */
  void setRow(int row, BatchRange range, int recordIndex) {
    arrivalTimes.values[row] = range.arrivalMillis();
    partitions.values[row] = range.partition();
    offsets.values[row] = range.baseOffset() + recordIndex;
  }

  /** Sets the slices of the change to a keyed table. */
  void setChange(int row, long key, long rowText) {
    rowKeys.values[row] = key;
    rowTexts.values[row] = rowText;
  }

  ValueVector getVector(Expression reference) {
    if (reference == Expression.Variable.ARRIVAL_TIME) {
      return arrivalTimes;
    } else if (reference == Expression.Variable.RECORD_PARTITION) {
      return partitions;
    } else if (reference == Expression.Variable.RECORD_OFFSET) {
      return offsets;
    } else if (reference == Expression.Variable.ROW_KEY) {
      return rowKeys;
    } else if (reference == Expression.Variable.ROW_TEXT) {
      return rowTexts;
    } else if (reference == Expression.Variable.STATE_START) {
      // Only a warm-up runs a plan that belongs to no slice. Its state starts at the epoch.
      return new ValueVector(DataType.TIMESTAMP, arrivalTimes.arena, getCapacity());
    }
    throw new IllegalArgumentException(reference + " is not valid in a record expression");
  }
}
