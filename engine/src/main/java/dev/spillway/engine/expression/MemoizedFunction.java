package dev.spillway.engine.expression;

import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.Bytes;
import dev.spillway.engine.vector.ValueVector;
import java.util.Arrays;

/**
 * Remembers the results of a slow built-in function of one string. Values such as user agents
 * repeat, and a lookup costs a hundredth of a regular expression match. Failures are not
 * remembered.
 */
final class MemoizedFunction implements RowFunction {
  private static final int MAX_SLOT_COUNT = 1 << 13;

  /** With the slot count, this bounds the entries to 4 MiB. */
  private static final int MAX_ENTRY_BYTES = 512;

  private final RowFunction function;
  private final ValueVector input;
  private final ValueVector result;

  /** Each entry's input and then its string result. When it is full, all entries are dropped. */
  private final ByteArena entryBytes = new ByteArena(0);

  private final int slotCount;
  private final long[] inputSlices;
  private final long[] resultValues;
  private final byte[] resultStates;

  MemoizedFunction(RowFunction function, ValueVector input, ValueVector result) {
    this.function = function;
    this.input = input;
    this.result = result;
    slotCount = Math.min(MAX_SLOT_COUNT, 16 * Integer.highestOneBit(input.values.length));
    inputSlices = new long[slotCount];
    resultValues = new long[slotCount];
    resultStates = new byte[slotCount];
    Arrays.fill(inputSlices, -1);
  }

  @Override
  public void apply(int row) {
    byte[] bytes = input.arena.getArray();
    int offset = ByteArena.getOffset(input.values[row]);
    int length = ByteArena.getLength(input.values[row]);
    int slot = (int) Bytes.computeHash(bytes, offset, length, 0) & (slotCount - 1);
    if (ByteArena.getLength(inputSlices[slot]) == length
        && Bytes.isEqual(
            entryBytes.getArray(), ByteArena.getOffset(inputSlices[slot]), bytes, offset, length)) {
      result.states[row] = resultStates[slot];
      result.values[row] =
          hasStringResult(row)
              ? result.arena.append(entryBytes, resultValues[slot])
              : resultValues[slot];
    } else {
      function.apply(row);
      storeResult(slot, row);
    }
  }

  private void storeResult(int slot, int row) {
    long value = result.values[row];
    int resultLength = hasStringResult(row) ? ByteArena.getLength(value) : 0;
    if (ByteArena.getLength(input.values[row]) + resultLength > MAX_ENTRY_BYTES) {
      return;
    }
    if (entryBytes.getSize() > (slotCount - 1) * MAX_ENTRY_BYTES) {
      entryBytes.setSize(0);
      Arrays.fill(inputSlices, -1);
    }
    inputSlices[slot] = entryBytes.append(input.arena, input.values[row]);
    resultStates[slot] = result.states[row];
    resultValues[slot] = hasStringResult(row) ? entryBytes.append(result.arena, value) : value;
  }

  private boolean hasStringResult(int row) {
    return result.type.kind() == TypeKind.STRING && !result.isAbsent(row);
  }
}
