package dev.spillway.engine.aggregate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;

/** Holds the result of an aggregate for each group: a value, NULL or the reason of a failure. */
final class FinishedAccumulator implements Accumulator {
  /** Joins the state of a {@link ValueVector} row whose content is bytes and not a long. */
  private static final int HAS_BYTES = 8;

  private static final int ARRAY_HEADER_BYTES = 20;

  private byte[] states = new byte[0];
  private long[] values = new long[0];

  /** It is empty until a group has bytes. */
  private byte[][] bytesByGroup = new byte[0][];

  private long valueBytes;
  private int maxValueBytes;

  /** Writes the first {@code rowCount} rows of {@code results} for {@link #merge}. */
  static void writeResults(WireWriter writer, ValueVector results, int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      long value = results.values[row];
      if (results.states[row] == ValueVector.FAILED) {
        writer.writeByte(ValueVector.FAILED | HAS_BYTES).writeString(results.getFailure(row));
      } else if (results.isSlice(row)) {
        int length = ByteArena.getLength(value);
        writer.writeByte(results.states[row] | HAS_BYTES).writeVarInt(length);
        writer.writeRaw(results.arena.getArray(), ByteArena.getOffset(value), length);
      } else {
        writer.writeByte(results.states[row]).writeSignedVarLong(results.isAbsent(row) ? 0 : value);
      }
    }
  }

  @Override
  public void grow(int capacity) {
    states = Arrays.copyOf(states, capacity);
    values = Arrays.copyOf(values, capacity);
  }

  @Override
  public long getMemoryBytes() {
    return 9L * values.length + (4L + ARRAY_HEADER_BYTES) * bytesByGroup.length + valueBytes;
  }

  @Override
  public void addRows(ValueVector input, Selection selection, int[] groupByRow) {
    throw new UnsupportedOperationException("a finished aggregate takes no rows");
  }

  @Override
  public int countValueBytes(int[] groups) {
    int byteCount = 0;
    for (int group : groups) {
      byteCount += hasBytes(group) ? bytesByGroup[group].length : 0;
    }
    return byteCount;
  }

  @Override
  public int getMaxValueBytes() {
    return maxValueBytes;
  }

  @Override
  public void write(WireWriter writer, int[] groups) {
    for (int group : groups) {
      writer.writeByte(states[group]);
      if (hasBytes(group)) {
        writer.writeBytes(bytesByGroup[group]);
      } else {
        writer.writeSignedVarLong(values[group]);
      }
    }
  }

  @Override
  public void merge(WireReader reader, int[] groups) {
    for (int group : groups) {
      states[group] = (byte) reader.readByte();
      if (hasBytes(group)) {
        if (group >= bytesByGroup.length) {
          bytesByGroup = Arrays.copyOf(bytesByGroup, states.length);
        }
        bytesByGroup[group] = reader.readBytes();
        valueBytes += bytesByGroup[group].length;
        maxValueBytes = Math.max(maxValueBytes, bytesByGroup[group].length);
      } else {
        values[group] = reader.readSignedVarLong();
      }
    }
  }

  @Override
  public void validate(WireReader reader, int groupCount, DataType type) {
    throw new UnsupportedOperationException("no partial has a finished aggregate");
  }

  @Override
  public void load(int group, ValueVector result, int row) {
    if (states[group] == (ValueVector.FAILED | HAS_BYTES)) {
      result.setFailure(row, new String(bytesByGroup[group], UTF_8));
      return;
    }
    result.states[row] = (byte) (states[group] & ~HAS_BYTES);
    result.values[row] = values[group];
    if (hasBytes(group)) {
      int offset = result.arena.getSize();
      result.arena.append(bytesByGroup[group]);
      result.values[row] = result.arena.getSliceFrom(offset);
    }
  }

  private boolean hasBytes(int group) {
    return (states[group] & HAS_BYTES) != 0;
  }
}
