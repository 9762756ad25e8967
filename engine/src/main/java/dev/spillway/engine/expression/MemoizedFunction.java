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

  private static final int SLOT_BYTES = 2 * Long.BYTES + 1;

  private final RowFunction function;
  private final PatternMemory memory;
  private final ValueVector input;
  private final ValueVector result;

  /** Each entry's input and then its string result. When it is full, all entries are dropped. */
  private final ByteArena entryBytes = new ByteArena(0);

  private final int slotCount;
  private final long[] inputSlices;
  private final long[] resultValues;
  private final byte[] resultStates;

  /** Returns {@code function} itself if {@code memory} has no space for another cache. */
  static RowFunction wrap(
      RowFunction function, ValueVector input, ValueVector result, PatternMemory memory) {
    int slotCount = Math.min(MAX_SLOT_COUNT, 16 * Integer.highestOneBit(input.values.length));
    return memory.tryReserveSlots(slotCount * SLOT_BYTES)
        ? new MemoizedFunction(function, input, result, memory, slotCount)
        : function;
  }

  private MemoizedFunction(
      RowFunction function,
      ValueVector input,
      ValueVector result,
      PatternMemory memory,
      int slotCount) {
    this.memory = memory;
    this.function = function;
    this.input = input;
    this.result = result;
    this.slotCount = slotCount;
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
    int byteCount = ByteArena.getLength(input.values[row]) + resultLength;
    if (byteCount > MAX_ENTRY_BYTES || !tryAllocateEntry(byteCount)) {
      return;
    }
    inputSlices[slot] = entryBytes.append(input.arena, input.values[row]);
    resultStates[slot] = result.states[row];
    resultValues[slot] = hasStringResult(row) ? entryBytes.append(result.arena, value) : value;
  }

  /** Grows the entries' array within its limits, or else drops all entries. */
  private boolean tryAllocateEntry(int byteCount) {
    if (byteCount <= entryBytes.getFreeBytes()) {
      return true;
    }
    // The array doubles. It first grows to a size at which dropping the entries is rare.
    int growthBytes = Math.max(entryBytes.getArray().length, slotCount + MAX_ENTRY_BYTES);
    if (entryBytes.getArray().length <= slotCount * MAX_ENTRY_BYTES / 2
        && memory.tryReserveEntries(growthBytes)) {
      entryBytes.reserve(entryBytes.getFreeBytes() + growthBytes);
    } else if (entryBytes.getSize() > 0) {
      entryBytes.setSize(0);
      Arrays.fill(inputSlices, -1);
    }
    return byteCount <= entryBytes.getFreeBytes();
  }

  private boolean hasStringResult(int row) {
    return result.type.kind() == TypeKind.STRING && !result.isAbsent(row);
  }
}
