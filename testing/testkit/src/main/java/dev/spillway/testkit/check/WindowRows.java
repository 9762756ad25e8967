package dev.spillway.testkit.check;

import dev.spillway.testkit.oracle.Row;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The received rows of one view and window. A long run holds hundreds of millions until its end, so
 * they are stored as variable-length integers, at about 7 bytes per row. Not thread-safe.
 */
final class WindowRows {
  private static final int MAX_ROW_BYTES = 4 * 10;
  private static final int MAX_BLOCK_BYTES = 1 << 16;

  private final List<ByteBuffer> blocks = new ArrayList<>(List.of(ByteBuffer.allocate(256)));
  private long rowCount;
  private long firstRowMicros = Long.MAX_VALUE;
  private long lastRowMicros = Long.MIN_VALUE;

  void addRow(Row row, long receivedMicros) {
    ByteBuffer block = blocks.getLast();
    if (block.remaining() < MAX_ROW_BYTES) {
      block = ByteBuffer.allocate(Math.min(MAX_BLOCK_BYTES, 2 * block.capacity()));
      blocks.add(block);
    }
    writeValue(block, row.key());
    writeValue(block, row.first());
    writeValue(block, row.second());
    writeValue(block, row.third());
    rowCount++;
    firstRowMicros = Math.min(firstRowMicros, receivedMicros);
    lastRowMicros = Math.max(lastRowMicros, receivedMicros);
  }

  void forEachRow(Consumer<Row> action) {
    for (ByteBuffer block : blocks) {
      ByteBuffer input = block.duplicate().flip();
      while (input.hasRemaining()) {
        action.accept(
            new Row(readValue(input), readValue(input), readValue(input), readValue(input)));
      }
    }
  }

  long getRowCount() {
    return rowCount;
  }

  long getFirstRowMicros() {
    return firstRowMicros;
  }

  long getLastRowMicros() {
    return lastRowMicros;
  }

  /** The rotation makes {@link Row#NULL} as short as a small positive value. */
  private static void writeValue(ByteBuffer output, long value) {
    long bits = Long.rotateLeft(value, 1);
    for (; (bits & ~0x7FL) != 0; bits >>>= 7) {
      output.put((byte) (bits | 0x80));
    }
    output.put((byte) bits);
  }

  private static long readValue(ByteBuffer input) {
    long bits = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      bits |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return Long.rotateRight(bits, 1);
      }
    }
  }
}
