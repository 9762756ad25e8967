package dev.spillway.server.http.results;

import com.fasterxml.jackson.core.JsonParser;
import dev.spillway.server.http.protocol.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;

/** Result rows as the comma-separated elements of a JSON array. Immutable and thread-safe. */
final class RowSet {
  static final RowSet EMPTY = new Builder(0).build(0);

  private static final int ESTIMATED_COMPRESSION_RATIO = 12;
  private static final int OVERHEAD_BYTES = 512;

  private final byte[] json;
  private final int[] rowEnds;
  private final int matchedCount;

  /** Per column, sorted entries that hold a value's hash in the high half and a row in the low. */
  private final Map<String, long[]> indexes = new ConcurrentHashMap<>();

  private RowSet(byte[] json, int[] rowEnds, int matchedCount) {
    this.json = json;
    this.rowEnds = rowEnds;
    this.matchedCount = matchedCount;
  }

  /** Decodes the rows of record batches, skipping those before {@code minOffset}. */
  static RowSet decode(List<ByteBuffer> batches, long minOffset) {
    long compressedBytes = batches.stream().mapToLong(ByteBuffer::remaining).sum();
    Builder builder =
        new Builder((int) Math.min(16 << 20, compressedBytes * ESTIMATED_COMPRESSION_RATIO));
    try (BufferSupplier buffers = BufferSupplier.create()) {
      for (ByteBuffer buffer : batches) {
        for (RecordBatch batch : MemoryRecords.readableRecords(buffer.slice()).batches()) {
          try (CloseableIterator<Record> records = batch.streamingIterator(buffers)) {
            while (records.hasNext()) {
              Record record = records.next();
              if (record.offset() >= minOffset) {
                builder.add(record.value());
              }
            }
          }
        }
      }
    }
    return builder.build(builder.rowCount);
  }

  /** Returns the shared array, which callers must not modify. */
  byte[] getJson() {
    return json;
  }

  int getRowCount() {
    return rowEnds.length;
  }

  /** Returns the number of rows before a limit was applied. */
  int getMatchedCount() {
    return matchedCount;
  }

  long getMemoryBytes() {
    return OVERHEAD_BYTES + json.length + (long) (Integer.BYTES + Long.BYTES) * rowEnds.length;
  }

  /** Returns a copy of {@code rows}, in that order. */
  RowSet copyRows(int[] rows, int matchedCount) {
    Builder builder = new Builder(IntStream.of(rows).map(row -> getLength(row) + 1).sum());
    for (int row : rows) {
      builder.add(ByteBuffer.wrap(json, getStart(row), getLength(row)));
    }
    return builder.build(matchedCount);
  }

  /** Uses an index that the first lookup in {@code column} builds for all later ones. */
  IntStream findRows(String column, ColumnValue value) {
    long[] index = indexes.computeIfAbsent(column, this::buildIndex);
    int searchResult = Arrays.binarySearch(index, createIndexEntry(value, 0));
    return IntStream.range(searchResult < 0 ? -searchResult - 1 : searchResult, index.length)
        .takeWhile(position -> (int) (index[position] >> Integer.SIZE) == value.hashCode())
        .map(position -> (int) index[position])
        .filter(row -> readValue(row, column).equals(value));
  }

  ColumnValue readValue(int row, String column) {
    try (JsonParser parser = Json.FACTORY.createParser(json, getStart(row), getLength(row))) {
      parser.nextToken();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        if (name.equals(column)) {
          return ColumnValue.readFrom(parser);
        }
        parser.skipChildren();
      }
      return ColumnValue.NULL;
    } catch (IOException e) {
      throw new UncheckedIOException("result row " + row + " is not a JSON object", e);
    }
  }

  private long[] buildIndex(String column) {
    long[] index = new long[rowEnds.length];
    Arrays.setAll(index, row -> createIndexEntry(readValue(row, column), row));
    Arrays.sort(index);
    return index;
  }

  private static long createIndexEntry(ColumnValue value, int row) {
    return (long) value.hashCode() << Integer.SIZE | row;
  }

  private int getStart(int row) {
    return row == 0 ? 0 : rowEnds[row - 1] + 1;
  }

  private int getLength(int row) {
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

    RowSet build(int matchedCount) {
      return new RowSet(
          Arrays.copyOf(json, length), Arrays.copyOf(rowEnds, rowCount), matchedCount);
    }
  }
}
