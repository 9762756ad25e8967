package dev.spillway.engine;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.json.JsonOutput;
import dev.spillway.engine.vector.ByteArena;
import java.nio.ByteBuffer;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Encodes the dead letters of one task as JSON rows, in one compressed block per range. */
final class DeadLetterEncoder {
  /** Covers any HTTP event, and any batch as it is sent. */
  private static final int MAX_PAYLOAD_BYTES = 16 << 20;

  // The limits of a record's further rows: of each, of all together, and of each beyond that.
  private static final int MAX_COPY_BYTES = 1 << 20;
  private static final int MAX_TOTAL_COPY_BYTES = 32 << 20;
  private static final int SHORT_COPY_BYTES = 1 << 10;

  private static final long WINDOW_MILLIS = 1000;

  private final String tableName;
  private final RowBlocks blocks = RowBlocks.forDeadLetters();
  private final ByteArena text;
  private final ByteArena payloadBytes;
  private RecordBatchWriter writer = new RecordBatchWriter(0);
  private int blockPartition;
  private long blockOffset = -1;

  /** The members that are the same in every row of the block. */
  private byte[] blockMembers = new byte[0];

  /** {@code text} and {@code payloadBytes} are scratch space, which encoders may share. */
  DeadLetterEncoder(String tableName, ByteArena text, ByteArena payloadBytes) {
    this.tableName = tableName;
    this.text = text;
    this.payloadBytes = payloadBytes;
  }

  /**
   * Returns how much of a payload of {@code length} bytes goes into row {@code rowIndex} of the
   * {@code rowCount} rows of one record. Their total has a bound that does not depend on the number
   * of views.
   */
  static int getKeptLength(int length, int rowIndex, int rowCount) {
    if (rowIndex == 0) {
      return Math.min(length, MAX_PAYLOAD_BYTES);
    }
    int copyLength = Math.min(length, MAX_COPY_BYTES);
    return copyLength * (rowCount - 1L) <= MAX_TOTAL_COPY_BYTES
        ? copyLength
        : Math.min(length, SHORT_COPY_BYTES);
  }

  /**
   * Adds a row for {@code recordCount} records of {@code range}'s batch from {@code recordIndex}.
   *
   * @param viewName null if no view counts the records
   * @param payload the record's value, or the whole batch; null for a null value
   * @param keptLength the result of {@link #getKeptLength}
   */
  void addRow(
      BatchRange range,
      int recordIndex,
      int recordCount,
      @Nullable String viewName,
      String reason,
      @Nullable ByteBuffer payload,
      int keptLength) {
    long rangeOffset = range.baseOffset() + range.firstRecord();
    if (range.partition() != blockPartition || rangeOffset != blockOffset) {
      finishBlock();
      blockPartition = range.partition();
      blockOffset = rangeOffset;
      blockMembers = encodeBlockMembers(range);
    }
    text.setSize(0);
    appendText("{\"table\":", tableName);
    appendText(",\"view\":", viewName);
    appendNumber(",\"partition\":", range.partition());
    appendNumber(",\"offset\":", range.baseOffset() + recordIndex);
    appendNumber(",\"record_count\":", recordCount);
    text.append(blockMembers);
    appendText(",\"reason\":", reason);
    if (payload != null && keptLength == MAX_PAYLOAD_BYTES && payload.remaining() > keptLength) {
      appendBatch(range.batch(), recordIndex, payload.remaining());
    } else {
      appendPayload(payload, keptLength);
    }
    text.appendByte('}');
    writer.appendRecord(text);
  }

  long getMemoryBytes() {
    return blocks.getMemoryBytes() + writer.getMemoryBytes();
  }

  RowBlocks finish() {
    finishBlock();
    return blocks;
  }

  private byte[] encodeBlockMembers(BatchRange range) {
    text.setSize(0);
    JsonOutput.appendSyntax(text, ",\"arrival_time\":");
    JsonOutput.appendTimestamp(text, range.arrivalMillis());
    JsonOutput.appendSyntax(text, ",\"window_start\":");
    JsonOutput.appendTimestamp(
        text, Math.floorDiv(range.arrivalMillis(), WINDOW_MILLIS) * WINDOW_MILLIS);
    return text.toArray();
  }

  private void finishBlock() {
    if (writer.getRecordCount() > 0) {
      blocks.addBlock(0, blockPartition, blockOffset, writer.finish());
      writer = new RecordBatchWriter(0);
    }
  }

  /**
   * A value above {@link #MAX_PAYLOAD_BYTES} has arrived compressed, in a batch that is smaller.
   */
  private void appendBatch(ByteBuffer batch, int recordIndex, int valueLength) {
    payloadBytes.setSize(0);
    payloadBytes.append(batch.slice());
    appendNumber(",\"record_index\":", recordIndex);
    appendNumber(",\"payload_length\":", valueLength);
    appendText(",\"payload_encoding\":", "record-batch");
    appendText(",\"payload\":", Base64.getEncoder().encodeToString(payloadBytes.toArray()));
  }

  private void appendPayload(@Nullable ByteBuffer payload, int keptLength) {
    int length = payload == null ? 0 : payload.remaining();
    payloadBytes.setSize(0);
    if (payload != null) {
      payloadBytes.append(payload.slice(payload.position(), keptLength));
    }
    // Escaped control characters would make a long row six times as long.
    boolean isText =
        JsonOutput.isUtf8(payloadBytes.getArray(), 0, payloadBytes.getSize())
            && (keptLength <= MAX_COPY_BYTES
                || JsonOutput.countStringBytes(payloadBytes, payloadBytes.getSliceFrom(0))
                    <= 2L * keptLength);
    appendNumber(",\"payload_length\":", length);
    appendText(",\"payload_encoding\":", isText ? "utf-8" : "base64");
    if (payload != null && isText) {
      JsonOutput.appendSyntax(text, ",\"payload\":");
      JsonOutput.appendString(text, payloadBytes.getArray(), 0, payloadBytes.getSize());
    } else {
      appendText(
          ",\"payload\":",
          payload == null ? null : Base64.getEncoder().encodeToString(payloadBytes.toArray()));
    }
  }

  private void appendText(String prefix, @Nullable String value) {
    JsonOutput.appendSyntax(text, prefix);
    if (value == null) {
      JsonOutput.appendSyntax(text, "null");
    } else {
      JsonOutput.appendString(text, value);
    }
  }

  private void appendNumber(String prefix, long value) {
    JsonOutput.appendSyntax(text, prefix);
    JsonOutput.appendNumber(text, value, 0);
  }
}
