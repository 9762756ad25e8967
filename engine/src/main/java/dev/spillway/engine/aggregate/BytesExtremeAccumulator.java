package dev.spillway.engine.aggregate;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.KeyEncoding;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * MIN or MAX of strings or wide decimals, which it keeps in {@link KeyEncoding}. FIRST_VALUE and
 * LAST_VALUE are the MIN and MAX of tuples in that encoding, and return the last field.
 */
final class BytesExtremeAccumulator implements Accumulator {
  private static final int ARRAY_HEADER_BYTES = 20;
  private static final byte[] NO_VALUE = new byte[0];

  private final int direction;

  /** The types of the fields if the arguments are tuples, and otherwise empty. */
  private final List<DataType> tupleTypes;

  private final ByteArena scratch = new ByteArena(64);
  private byte[][] extremes = new byte[0][];
  private long valueBytes;
  private int maxValueBytes;

  BytesExtremeAccumulator(boolean isMaximum, List<DataType> tupleTypes) {
    this.tupleTypes = tupleTypes;
    direction = isMaximum ? 1 : -1;
  }

  @Override
  public void grow(int capacity) {
    int oldCapacity = extremes.length;
    extremes = Arrays.copyOf(extremes, capacity);
    Arrays.fill(extremes, oldCapacity, capacity, NO_VALUE);
  }

  @Override
  public long getMemoryBytes() {
    return (4L + ARRAY_HEADER_BYTES) * extremes.length + valueBytes;
  }

  @Override
  public void addRows(ValueVector input, Selection selection, int[] groupByRow) {
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      if (!input.isAbsent(row)) {
        scratch.setSize(0);
        if (tupleTypes.isEmpty()) {
          KeyEncoding.append(scratch, input, row);
        } else {
          var _ = scratch.append(input.arena, input.values[row]);
        }
        addScratchValue(groupByRow[row]);
      }
    }
  }

  @Override
  public int countValueBytes(int[] groups) {
    int byteCount = 0;
    for (int group : groups) {
      byteCount += extremes[group].length;
    }
    return byteCount;
  }

  @Override
  public void write(WireWriter writer, int[] groups) {
    for (int group : groups) {
      writer.writeBytes(extremes[group]);
    }
  }

  @Override
  public void merge(WireReader reader, int[] groups) {
    for (int group : groups) {
      scratch.setSize(0);
      scratch.append(reader.readBuffer());
      if (scratch.getSize() > 0) {
        addScratchValue(group);
      }
    }
  }

  @Override
  public void clear(int group) {
    valueBytes -= extremes[group].length;
    extremes[group] = NO_VALUE;
  }

  @Override
  public void validate(WireReader reader, int groupCount, DataType type) {
    KeyValidator validator = new KeyValidator(tupleTypes.isEmpty() ? List.of(type) : tupleTypes);
    for (int index = 0; index < groupCount; index++) {
      ByteBuffer value = reader.readBuffer();
      if (value.hasRemaining()) {
        validator.validate(value);
      }
    }
  }

  @Override
  public int getMaxValueBytes() {
    return maxValueBytes;
  }

  /** The threads that encode one result share {@link #scratch}. */
  @Override
  public synchronized void load(int group, ValueVector result, int row) {
    if (extremes[group].length == 0) {
      result.setNull(row);
      return;
    }
    scratch.setSize(0);
    scratch.append(extremes[group]);
    int position = 0;
    for (int field = 1; field < tupleTypes.size(); field++) {
      position = KeyEncoding.skip(scratch.getArray(), position);
    }
    KeyEncoding.decode(scratch.getArray(), position, result, row);
    scratch.clearAndTrim();
  }

  private void addScratchValue(int group) {
    byte[] current = extremes[group];
    int comparison =
        Arrays.compareUnsigned(
            scratch.getArray(), 0, scratch.getSize(), current, 0, current.length);
    if (current.length == 0 || Integer.signum(comparison) == direction) {
      extremes[group] = scratch.toArray();
      maxValueBytes = Math.max(maxValueBytes, scratch.getSize());
      valueBytes += scratch.getSize() - current.length;
    }
    scratch.clearAndTrim();
  }
}
