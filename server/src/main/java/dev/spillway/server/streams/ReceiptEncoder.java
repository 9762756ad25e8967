package dev.spillway.server.streams;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.log.state.result.PublishedWindows;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;

/** Builds the rows of {@code window_receipts}, which are not stored but follow from the index. */
final class ReceiptEncoder {
  private static final int MAX_ROW_COUNT = 2_000;

  private ReceiptEncoder() {}

  /**
   * Encodes a sample row. The first one loads classes for about 200 ms, which on the main loop
   * would get the node fenced.
   */
  static void loadClasses() {
    encode(
        List.of(
            new PublishedWindows(
                0, "", 0, 1, 1, 0, 0, List.of(), 0, 0, 0, Optional.empty(), Optional.empty())),
        0,
        0);
  }

  /** Returns one batch with the first rows of {@code entries} at or after {@code offset}. */
  static ByteBuffer encode(List<PublishedWindows> entries, long offset, int maxBytes) {
    MemoryRecordsBuilder batch =
        MemoryRecords.builder(
            ByteBuffer.allocate(1_024), Compression.NONE, TimestampType.CREATE_TIME, offset);
    int rowCount = 0;
    for (PublishedWindows entry : entries) {
      for (long next = Math.max(offset, entry.receiptOffset());
          next < entry.receiptOffset() + entry.windowCount();
          next++) {
        if (rowCount++ > 0
            && (rowCount > MAX_ROW_COUNT || batch.estimatedSizeInBytes() >= maxBytes)) {
          return batch.build().buffer();
        }
        long startMillis =
            entry.startMillis() + (next - entry.receiptOffset()) * entry.windowMillis();
        batch.appendWithOffset(
            next, startMillis + entry.windowMillis() - 1, null, encodeRow(entry, startMillis));
      }
    }
    return batch.build().buffer();
  }

  private static byte[] encodeRow(PublishedWindows entry, long startMillis) {
    ObjectNode row =
        JsonNodeFactory.instance
            .objectNode()
            .put("view", entry.outputName())
            .put("window_start", Instant.ofEpochMilli(entry.getWindowStart(startMillis)).toString())
            .put("window_end", Instant.ofEpochMilli(startMillis + entry.windowMillis()).toString())
            .put("acknowledged_count", entry.acknowledgedCount())
            .put(
                "processed_count",
                entry.acknowledgedCount() - entry.deadLetterCount() - entry.skippedCount())
            .put("dead_letter_count", entry.deadLetterCount())
            .put("row_count", entry.getRowCount());
    if (entry.skippedCount() > 0) {
      row.put("skipped_count", entry.skippedCount());
    }
    if (entry.isIncomplete(startMillis)) {
      row.put("incomplete", true);
    }
    return row.toString().getBytes(StandardCharsets.UTF_8);
  }
}
