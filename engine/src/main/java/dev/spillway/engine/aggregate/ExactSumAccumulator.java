package dev.spillway.engine.aggregate;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.DataType;
import dev.spillway.engine.vector.Decimals;
import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * SUM of integers and unscaled decimals. A group's sum is a long plus, once that has overflowed, a
 * BigInteger. Only the final total must fit the result type. For a DECIMAL, the expression that
 * reads it checks that, because an average can fit although its sum does not.
 *
 * <p>If a single value can exceed a long, every group has a slot for that BigInteger, because most
 * groups then need one, and a map entry would be five times as large.
 */
final class ExactSumAccumulator implements RetractableAccumulator {
  private static final byte EMPTY = 0;
  private static final byte COMPACT = 1;
  private static final byte OVERFLOWED = 3;
  private static final int OVERFLOW_ENTRY_BYTES = 128;

  /** Holds the sum of 2^64 values of 38 digits. */
  private static final int MAX_SUM_BYTES = 24;

  private final Map<Integer, BigInteger> overflowByGroup = new HashMap<>();
  private long[] sums = new long[0];
  private byte[] states = new byte[0];

  /** Per group: the overflow in big-endian two's complement, in {@link #slotBytes} bytes. */
  private byte[] overflowSlots = new byte[0];

  /** Per group: the merged states that had a value. A sum is NULL again after the last one. */
  private int @Nullable [] stateCounts;

  private final int slotBytes;

  ExactSumAccumulator(boolean hasWideValues) {
    slotBytes = hasWideValues ? MAX_SUM_BYTES : 0;
  }

  @Override
  public void grow(int capacity) {
    sums = Arrays.copyOf(sums, capacity);
    states = Arrays.copyOf(states, capacity);
    overflowSlots = Arrays.copyOf(overflowSlots, Math.multiplyExact(slotBytes, capacity));
    stateCounts = stateCounts == null ? null : Arrays.copyOf(stateCounts, capacity);
  }

  @Override
  public void enableRetraction() {
    stateCounts = new int[0];
  }

  @Override
  public long getMemoryBytes() {
    return ((stateCounts == null ? 9L : 13L) + slotBytes) * sums.length
        + (long) OVERFLOW_ENTRY_BYTES * overflowByGroup.size();
  }

  @Override
  public void addRows(ValueVector input, Selection selection, int[] groupByRow) {
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      if (input.states[row] == ValueVector.PRESENT) {
        addLong(groupByRow[row], input.values[row]);
      } else if (input.states[row] == ValueVector.WIDE) {
        addOverflow(groupByRow[row], input.getUnscaled(row));
      }
    }
  }

  @Override
  public void write(WireWriter writer, int[] groups) {
    for (int group : groups) {
      writer.writeByte(states[group]);
      if (states[group] == COMPACT) {
        writer.writeSignedVarLong(sums[group]);
      } else if (states[group] == OVERFLOWED) {
        writer.writeBytes(getWideSum(group).toByteArray());
      }
    }
  }

  @Override
  public void merge(WireReader reader, int[] groups) {
    for (int group : groups) {
      int state = reader.readByte();
      if (state == COMPACT) {
        addLong(group, reader.readSignedVarLong());
      } else if (state == OVERFLOWED) {
        addOverflow(group, new BigInteger(reader.readBytes()));
      }
      if (stateCounts != null && state != EMPTY) {
        stateCounts[group]++;
      }
    }
  }

  @Override
  public void retract(WireReader reader, int[] groups) {
    int[] counts = Objects.requireNonNull(stateCounts);
    for (int group : groups) {
      int state = reader.readByte();
      if (state == COMPACT) {
        // The complement, plus 1, negates Long.MIN_VALUE too.
        addLong(group, ~reader.readSignedVarLong());
        addLong(group, 1);
      } else if (state == OVERFLOWED) {
        addOverflow(group, new BigInteger(reader.readBytes()).negate());
      }
      if (state != EMPTY && --counts[group] == 0) {
        clear(group);
      }
    }
  }

  @Override
  public void clear(int group) {
    if (states[group] == OVERFLOWED) {
      overflowByGroup.remove(group);
      Arrays.fill(overflowSlots, group * slotBytes, (group + 1) * slotBytes, (byte) 0);
    }
    sums[group] = 0;
    states[group] = EMPTY;
  }

  @Override
  public void validate(WireReader reader, int groupCount, DataType type) {
    for (int index = 0; index < groupCount; index++) {
      int state = reader.readByte();
      if (state == COMPACT) {
        reader.readVarLong();
      } else if (state == OVERFLOWED) {
        int length = reader.readBuffer().remaining();
        if (length == 0 || length > MAX_SUM_BYTES) {
          throw new FormatException("a sum has the invalid length " + length);
        }
      } else if (state != EMPTY) {
        throw new FormatException("a sum has the invalid state " + state);
      }
    }
  }

  @Override
  public void load(int group, ValueVector result, int row) {
    switch (states[group]) {
      case EMPTY -> result.setNull(row);
      case COMPACT -> result.setLong(row, sums[group]);
      default -> result.setSum(row, getWideSum(group));
    }
  }

  @Override
  public void loadAll(int[] groups, int start, int count, ValueVector result) {
    // Loops without branches overlap their cache misses.
    result.gatherRaw(sums, groups, start, count);
    byte[] rowStates = new byte[count];
    for (int row = 0; row < count; row++) {
      rowStates[row] = states[groups[start + row]];
    }
    for (int row = 0; row < count; row++) {
      if (rowStates[row] == EMPTY) {
        result.setNull(row);
      } else {
        loadOrFail(groups[start + row], result, row);
      }
    }
  }

  private void addLong(int group, long value) {
    if (Decimals.isSumOverflow(sums[group], value)) {
      addOverflow(group, BigInteger.valueOf(sums[group]));
      sums[group] = 0;
    }
    sums[group] += value;
    states[group] |= COMPACT;
  }

  private void addOverflow(int group, BigInteger value) {
    if (slotBytes == 0 || !tryWriteSlot(group, readSlot(group).add(value))) {
      overflowByGroup.merge(group, value, BigInteger::add);
    }
    states[group] = OVERFLOWED;
  }

  private boolean tryWriteSlot(int group, BigInteger value) {
    byte[] bytes = value.toByteArray();
    if (bytes.length > slotBytes) {
      return false;
    }
    int start = (group + 1) * slotBytes - bytes.length;
    Arrays.fill(overflowSlots, group * slotBytes, start, (byte) (value.signum() < 0 ? -1 : 0));
    System.arraycopy(bytes, 0, overflowSlots, start, bytes.length);
    return true;
  }

  private BigInteger readSlot(int group) {
    return slotBytes == 0
        ? BigInteger.ZERO
        : new BigInteger(overflowSlots, group * slotBytes, slotBytes);
  }

  private BigInteger getWideSum(int group) {
    return overflowByGroup
        .getOrDefault(group, BigInteger.ZERO)
        .add(readSlot(group))
        .add(BigInteger.valueOf(sums[group]));
  }
}
