package dev.spillway.engine;

import dev.spillway.engine.batch.RecordBatchWriter;
import dev.spillway.engine.json.JsonOutput;
import dev.spillway.engine.vector.ByteArena;
import java.nio.ByteBuffer;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Encodes the dead letters of one task as JSON rows, in one compressed block per range. */
final class DeadLetterEncoder {
  /**
   * Longer payloads are cut, so that a row fits a subscriber's fetch; the row states the length.
   */
  static final int MAX_PAYLOAD_BYTES = 1 << 20;

  private static final long WINDOW_MILLIS = 1000;

  private final String tableName;
  private final DeadLetterBlocks blocks = new DeadLetterBlocks();
  private final ByteArena text = new ByteArena(0);
  private final ByteArena payloadBytes = new ByteArena(0);
  private RecordBatchWriter writer = new RecordBatchWriter(0);
  private int blockPartition;
  private long blockOffset = -1;

  /** The members that are the same in every row of the block. */
  private byte[] blockMembers = new byte[0];

  DeadLetterEncoder(String tableName) {
    this.tableName = tableName;
  }

  /**
   * Adds a row for {@code recordCount} records of {@code range}'s batch from {@code recordIndex}.
   *
   * @param viewName null if no view counts the records
   * @param payload the record's value, or the whole batch; null for a null value
   */
  void addRow(
      BatchRange range,
      int recordIndex,
      int recordCount,
      @Nullable String viewName,
      String reason,
      @Nullable ByteBuffer payload) {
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
    appendPayload(payload);
    text.appendByte('}');
    writer.appendRecord(text);
  }

  long getMemoryBytes() {
    return blocks.getMemoryBytes();
  }

  DeadLetterBlocks finish() {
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
      blocks.addBlock(blockPartition, blockOffset, writer.finish());
      writer = new RecordBatchWriter(0);
    }
  }

  private void appendPayload(@Nullable ByteBuffer payload) {
    int length = payload == null ? 0 : payload.remaining();
    payloadBytes.setSize(0);
    if (payload != null) {
      payloadBytes.append(payload.slice(payload.position(), Math.min(length, MAX_PAYLOAD_BYTES)));
    }
    boolean isText = JsonOutput.isUtf8(payloadBytes.getArray(), 0, payloadBytes.getSize());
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
