package dev.spillway.testkit.oracle;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A fixed number of sums for each key. Not thread-safe. */
final class KeyedTotals {
  private final int columnCount;
  private final KeyIndex keys = new KeyIndex();

  /** {@link #columnCount} totals for each index of {@link #keys}. */
  private long[] totals = new long[0];

  KeyedTotals(int columnCount) {
    this.columnCount = columnCount;
  }

  /** Returns the index of the key. */
  int addKey(long key) {
    int index = keys.addKey(key);
    if (index * columnCount == totals.length) {
      totals = Arrays.copyOf(totals, 2 * totals.length + columnCount);
    }
    return index;
  }

  void addValue(int index, int column, long value) {
    totals[index * columnCount + column] += value;
  }

  IntStream streamIndexes() {
    return IntStream.range(0, keys.getSize());
  }

  long getKey(int index) {
    return keys.getKey(index);
  }

  long getTotal(int index, int column) {
    return totals[index * columnCount + column];
  }

  void addAll(KeyedTotals other) {
    for (int otherIndex = 0; otherIndex < other.keys.getSize(); otherIndex++) {
      int index = addKey(other.getKey(otherIndex));
      for (int column = 0; column < columnCount; column++) {
        addValue(index, column, other.getTotal(otherIndex, column));
      }
    }
  }

  void writeTo(DataOutput output) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(keys.getSize() * getEntryBytes());
    for (int index = 0; index < keys.getSize(); index++) {
      buffer.putLong(getKey(index));
      for (int column = 0; column < columnCount; column++) {
        buffer.putLong(getTotal(index, column));
      }
    }
    output.writeInt(keys.getSize());
    output.write(buffer.array());
  }

  /** Adds totals that {@link #writeTo} wrote. */
  void addFrom(DataInput input) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(getEntryBytes());
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      input.readFully(buffer.clear().array());
      int index = addKey(buffer.getLong());
      for (int column = 0; column < columnCount; column++) {
        addValue(index, column, buffer.getLong());
      }
    }
  }

  private int getEntryBytes() {
    return (1 + columnCount) * Long.BYTES;
  }
}
