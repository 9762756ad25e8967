package dev.spillway.server.http.results;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Iterates over the records of a result batch. Unlike Kafka's iterator, it tells a value's length
 * before it allocates anything.
 */
final class RecordScanner implements AutoCloseable {
  private final InputStream input;
  private final long baseOffset;
  private int remainingCount;
  private long offset;
  private int valueLength;

  /** The bytes of the current record that follow the position of {@link #input}. */
  private int unreadBytes;

  RecordScanner(RecordBatch batch, BufferSupplier buffers) {
    input = ((DefaultRecordBatch) batch).recordInputStream(buffers);
    baseOffset = batch.baseOffset();
    remainingCount = batch.countOrNull();
  }

  /** Moves to the next record, or returns false after the last one. */
  boolean advanceRecord() throws IOException {
    if (remainingCount == 0) {
      return false;
    }
    remainingCount--;
    input.skipNBytes(unreadBytes);
    int recordLength = ByteUtils.readVarint(input);
    input.skipNBytes(1); // attributes
    long timestampDelta = ByteUtils.readVarlong(input);
    int offsetDelta = ByteUtils.readVarint(input);
    int keyLength = ByteUtils.readVarint(input);
    input.skipNBytes(Math.max(0, keyLength));
    valueLength = ByteUtils.readVarint(input);
    offset = baseOffset + offsetDelta;
    unreadBytes =
        recordLength
            - 1
            - ByteUtils.sizeOfVarlong(timestampDelta)
            - ByteUtils.sizeOfVarint(offsetDelta)
            - ByteUtils.sizeOfVarint(keyLength)
            - Math.max(0, keyLength)
            - ByteUtils.sizeOfVarint(valueLength);
    return true;
  }

  long getOffset() {
    return offset;
  }

  int getValueLength() {
    return valueLength;
  }

  /** Call it at most once for each record. */
  byte[] readValue() throws IOException {
    byte[] value = new byte[valueLength];
    new DataInputStream(input).readFully(value);
    unreadBytes -= valueLength;
    return value;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
