package dev.spillway.testkit.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.testkit.check.Violations.Kind;
import dev.spillway.testkit.workload.View;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The received rows of {@code window_receipts}. Those of other views are ignored. */
final class ReceiptLog extends TopicLog {
  private static final ObjectMapper JSON = new ObjectMapper();

  record Receipt(
      long acknowledgedCount, long processedCount, long deadLetterCount, long rowCount) {}

  private record ViewReceipts(long windowMillis, NavigableMap<Long, Receipt> byWindow) {}

  private final Map<String, ViewReceipts> receiptsByView = new HashMap<>();
  private final String nameSuffix;

  ReceiptLog(Iterable<View> views, String nameSuffix, Violations violations) {
    super("window_receipts", false, violations);
    this.nameSuffix = nameSuffix;
    views.forEach(
        view ->
            receiptsByView.put(
                view.topic() + nameSuffix, new ViewReceipts(view.windowMillis(), new TreeMap<>())));
  }

  /** Views advance independently, so order is checked per view and not per partition. */
  @Override
  ParsedRow parseRow(byte[] value) throws IOException {
    JsonNode row = JSON.readTree(value);
    return (_, _) -> storeRow(row);
  }

  private long storeRow(JsonNode row) {
    ViewReceipts view = receiptsByView.get(row.required("view").asText());
    if (view != null) {
      NavigableMap<Long, Receipt> receipts = view.byWindow();
      long windowMillis = view.windowMillis();
      long windowStart = Instant.parse(row.required("window_start").asText()).toEpochMilli();
      long windowEnd = Instant.parse(row.required("window_end").asText()).toEpochMilli();
      long expectedStart = receipts.isEmpty() ? windowStart : receipts.lastKey() + windowMillis;
      if (windowStart != expectedStart || windowEnd != expectedStart + windowMillis) {
        violations.add(
            Kind.RECEIPT,
            "expected the window that starts at %s, got %s"
                .formatted(Instant.ofEpochMilli(expectedStart), row));
      }
      receipts.put(
          windowStart,
          new Receipt(
              row.required("acknowledged_count").asLong(-1),
              row.required("processed_count").asLong(-1),
              row.required("dead_letter_count").asLong(-1),
              row.required("row_count").asLong(-1)));
    }
    return UNORDERED;
  }

  synchronized @Nullable Receipt findReceipt(View view, long windowStart) {
    ViewReceipts receipts = receiptsByView.get(view.topic() + nameSuffix);
    return receipts == null ? null : receipts.byWindow().get(windowStart);
  }

  void compareWindow(View view, long windowStart, Receipt expected) {
    Receipt actual = findReceipt(view, windowStart);
    if (!expected.equals(actual)) {
      violations.add(
          Kind.RECEIPT,
          "%s of %s is %s, expected %s"
              .formatted(describeWindow(windowStart), view.topic(), actual, expected));
    }
  }
}
