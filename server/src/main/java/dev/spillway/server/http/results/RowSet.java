package dev.spillway.server.http.results;

import com.fasterxml.jackson.core.JsonParser;
import dev.spillway.engine.json.JsonOutput;
import dev.spillway.server.http.protocol.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Result rows as the comma-separated elements of a JSON array. Immutable and thread-safe. */
final class RowSet {

  private static final int ESTIMATED_COMPRESSION_RATIO = 12;
  private static final int OVERHEAD_BYTES = 512;

  /** A row's end offset and one index entry. */
  private static final long ROW_OVERHEAD_BYTES = Integer.BYTES + ColumnIndex.BYTES_PER_ROW;

  /** The usual size of the batch that takes a decoding past its limit. */
  private static final int LAST_BATCH_BYTES = 128 << 10;

  /** A longer row is decoded alone, into an array of its exact size. */
  private static final int MAX_COPIED_ROW_BYTES = 1 << 20;

  /** Six bytes for each character of the longest request line. */
  private static final int MAX_KEY_BYTES = 48 << 10;

  /** Stands for a longer value, and equals no filter. */
  private static final ColumnValue LONG_KEY = ColumnValue.ofText(" ".repeat(MAX_KEY_BYTES));

  private final byte[] json;
  private final int[] rowEnds;
  private final long matchedCount;
  private final long scannedCount;

  private final Map<String, ColumnIndex> indexes = new ConcurrentHashMap<>();

  private RowSet(byte[] json, int[] rowEnds, long matchedCount, long scannedCount) {
    this.json = json;
    this.rowEnds = rowEnds;
    this.matchedCount = matchedCount;
    this.scannedCount = scannedCount;
  }

  /**
   * Decodes the rows from {@code minOffset} to below {@code endOffset}, and stops after the batch
   * that reaches {@code maxBytes} of memory. A {@linkplain #isLargeRow large row} ends the rows
   * before it. The scanned count includes gaps in the offsets.
   */
  static RowSet decode(ByteBuffer batches, long minOffset, long endOffset, int maxBytes) {
    long nextOffset = minOffset;
    Builder builder =
        new Builder(
            (int)
                Math.min(
                    maxBytes + LAST_BATCH_BYTES,
                    (long) batches.remaining() * ESTIMATED_COMPRESSION_RATIO));
    try (BufferSupplier buffers = BufferSupplier.create()) {
      for (RecordBatch batch : MemoryRecords.readableRecords(batches.slice()).batches()) {
        try (RecordScanner records = new RecordScanner(batch, buffers)) {
          while (records.advanceRecord() && records.getOffset() < endOffset) {
            if (records.getOffset() < minOffset) {
              continue;
            }
            if (records.getValueLength() > MAX_COPIED_ROW_BYTES) {
              long precedingCount = records.getOffset() - minOffset;
              return builder.rowCount > 0
                  ? builder.build(builder.rowCount, precedingCount)
                  : readLargeRow(records, precedingCount + 1);
            }
            builder.add(ByteBuffer.wrap(readRow(records)));
          }
        }
        nextOffset = Math.clamp(batch.nextOffset(), minOffset, endOffset);
        if (builder.length + ROW_OVERHEAD_BYTES * builder.rowCount >= maxBytes) {
          break;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("a stored result batch does not decompress", e);
    }
    return builder.build(builder.rowCount, nextOffset - minOffset);
  }

  /** One thread at a time, because a row can take a tenth of the heap. */
  private static synchronized RowSet readLargeRow(RecordScanner records, long scannedCount)
      throws IOException {
    byte[] row = readRow(records);
    return new RowSet(row, new int[] {row.length}, 1, scannedCount);
  }

  private static byte[] readRow(RecordScanner records) throws IOException {
    byte[] row = records.readValue();
    JsonOutput.replaceLineEnds(row, 0, row.length);
    return row;
  }

  /** Copies {@code rows}, in that order. */
  static RowSet copyOf(List<ByteBuffer> rows, long matchedCount, long scannedCount) {
    Builder builder = new Builder(rows.stream().mapToInt(row -> row.remaining() + 1).sum());
    rows.forEach(builder::add);
    return builder.build(matchedCount, scannedCount);
  }

  /** Returns the shared array, which callers must not modify. */
  byte[] getJson() {
    return json;
  }

  /** Returns whether this is one row, which is too large to be copied for each reader. */
  boolean isLargeRow() {
    return rowEnds.length == 1 && json.length > MAX_COPIED_ROW_BYTES;
  }

  int getRowCount() {
    return rowEnds.length;
  }

  /** Returns the number of rows before a limit was applied. */
  long getMatchedCount() {
    return matchedCount;
  }

  /** Returns the number of stored rows that these were selected from. */
  long getScannedCount() {
    return scannedCount;
  }

  long getMemoryBytes() {
    return OVERHEAD_BYTES + json.length + ROW_OVERHEAD_BYTES * rowEnds.length;
  }

  /** Returns a view of one row's text. */
  ByteBuffer getRow(int row) {
    return ByteBuffer.wrap(json, getStart(row), getLength(row));
  }

  /** Returns the index of {@code column}, which the first call builds. */
  ColumnIndex getIndex(String column) {
    ColumnIndex index = indexes.get(column);
    return index != null
        ? index
        : indexes.computeIfAbsent(column, _ -> new ColumnIndex(this, column));
  }

  /** Returns a value for comparisons with filters. */
  ColumnValue readKey(int row, String column) {
    return readValue(row, column, MAX_KEY_BYTES).orElse(LONG_KEY);
  }

  /** {@code name} starts with an underscore, so that most rows need no parser. */
  boolean hasReservedMember(int row, String name) {
    for (int index = getStart(row) + 1; index < rowEnds[row]; index++) {
      if (json[index] == '_' && json[index - 1] == '"') {
        return findValueOffset(row, name) >= 0;
      }
    }
    return false;
  }

  /** Returns the offset of the value of {@code column} in its row, or -1 if there is none. */
  int findValueOffset(int row, String column) {
    int start = RowMembers.findValue(json, getStart(row), rowEnds[row], column);
    return start < 0 ? -1 : start - getStart(row);
  }

  /** Returns nothing if the value's text has more than {@code maxBytes}. */
  Optional<ColumnValue> readValue(int row, String column, long maxBytes) {
    int start = RowMembers.findValue(json, getStart(row), rowEnds[row], column);
    if (start < 0) {
      return Optional.of(ColumnValue.NULL);
    }
    int length = RowMembers.skipValue(json, start) - start;
    if (length > maxBytes) {
      return Optional.empty();
    }
    try (JsonParser parser = Json.FACTORY.createParser(json, start, length)) {
      parser.nextToken();
      return Optional.of(ColumnValue.readFrom(parser));
    } catch (IOException e) {
      throw new UncheckedIOException("result row " + row + " is not a JSON object", e);
    }
  }

  int getStart(int row) {
    return row == 0 ? 0 : rowEnds[row - 1] + 1;
  }

  int getLength(int row) {
    return rowEnds[row] - getStart(row);
  }

  private static final class Builder {
    private byte[] json;
    private int[] rowEnds = new int[16];
    private int length;
    private int rowCount;

    Builder(int expectedBytes) {
      json = new byte[expectedBytes];
    }

    void add(ByteBuffer row) {
      int rowLength = row.remaining();
      int requiredLength = Math.addExact(length, rowLength + 1);
      if (requiredLength > json.length) {
        json = Arrays.copyOf(json, Math.max(requiredLength, json.length + json.length / 2));
      }
      if (rowCount == rowEnds.length) {
        rowEnds = Arrays.copyOf(rowEnds, 2 * rowCount);
      }
      if (rowCount > 0) {
        json[length++] = ',';
      }
      row.get(json, length, rowLength);
      length += rowLength;
      rowEnds[rowCount++] = length;
    }

    RowSet build(long matchedCount, long scannedCount) {
      return new RowSet(
          Arrays.copyOf(json, length),
          Arrays.copyOf(rowEnds, rowCount),
          matchedCount,
          scannedCount);
    }
  }
}
