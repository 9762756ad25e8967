package dev.spillway.engine.aggregate;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;

/** COUNT. */
final class CountAccumulator implements RetractableAccumulator {
  private long[] counts = new long[0];

  @Override
  public void grow(int capacity) {
    counts = Arrays.copyOf(counts, capacity);
  }

  @Override
  public long getMemoryBytes() {
    return 8L * counts.length;
  }

  @Override
  public void addRows(ValueVector input, Selection selection, int[] groupByRow) {
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      counts[groupByRow[row]] += ~input.states[row] & ValueVector.NULL;
    }
  }

  @Override
  public void write(WireWriter writer, int[] groups) {
    for (int group : groups) {
      writer.writeVarLong(counts[group]);
    }
  }

  @Override
  public void merge(WireReader reader, int[] groups) {
    for (int group : groups) {
      counts[group] += reader.readVarLong();
    }
  }

  @Override
  public void retract(WireReader reader, int[] groups) {
    for (int group : groups) {
      counts[group] -= reader.readVarLong();
    }
  }

  @Override
  public void validate(WireReader reader, int groupCount, DataType type) {
    for (int index = 0; index < groupCount; index++) {
      if (reader.readVarLong() < 0) {
        throw new FormatException("a count is negative");
      }
    }
  }

  @Override
  public void load(int group, ValueVector result, int row) {
    result.setRaw(row, counts[group]);
  }

  @Override
  public void loadAll(int[] groups, int start, int count, ValueVector result) {
    result.gatherRaw(counts, groups, start, count);
  }
}
