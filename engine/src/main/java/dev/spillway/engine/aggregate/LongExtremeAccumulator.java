package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;

/** MIN or MAX of a fixed-width type. MIN is the maximum of the complemented values. */
final class LongExtremeAccumulator implements Accumulator {
  private final long complement;
  private long[] maxima = new long[0];
  private boolean[] hasValue = new boolean[0];

  LongExtremeAccumulator(boolean isMaximum) {
    complement = isMaximum ? 0 : -1;
  }

  @Override
  public void grow(int capacity) {
    int oldCapacity = maxima.length;
    maxima = Arrays.copyOf(maxima, capacity);
    Arrays.fill(maxima, oldCapacity, capacity, Long.MIN_VALUE);
    hasValue = Arrays.copyOf(hasValue, capacity);
  }

  @Override
  public long getMemoryBytes() {
    return 9L * maxima.length;
  }

  @Override
  public void addRows(ValueVector input, Selection selection, int[] groupByRow) {
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      if (!input.isAbsent(row)) {
        addValue(
            groupByRow[row], KeyEncoding.toSortable(input.type, input.values[row]) ^ complement);
      }
    }
  }

  @Override
  public void write(WireWriter writer, int[] groups) {
    for (int group : groups) {
      writer.writeBoolean(hasValue[group]);
      if (hasValue[group]) {
        writer.writeSignedVarLong(maxima[group]);
      }
    }
  }

  @Override
  public void merge(WireReader reader, int[] groups) {
    for (int group : groups) {
      if (reader.readBoolean()) {
        addValue(group, reader.readSignedVarLong());
      }
    }
  }

  @Override
  public void clear(int group) {
    maxima[group] = Long.MIN_VALUE;
    hasValue[group] = false;
  }

  @Override
  public void validate(WireReader reader, int groupCount, DataType type) {
    for (int index = 0; index < groupCount; index++) {
      if (reader.readBoolean()) {
        KeyValidator.validateSortable(type, reader.readSignedVarLong() ^ complement);
      }
    }
  }

  @Override
  public void load(int group, ValueVector result, int row) {
    if (hasValue[group]) {
      result.setRaw(row, KeyEncoding.fromSortable(result.type, maxima[group] ^ complement));
    } else {
      result.setNull(row);
    }
  }

  private void addValue(int group, long value) {
    maxima[group] = Math.max(maxima[group], value);
    hasValue[group] = true;
  }
}
