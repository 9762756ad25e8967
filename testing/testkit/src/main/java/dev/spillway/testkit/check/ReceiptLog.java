package dev.spillway.testkit.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.testkit.check.Violations.Kind;
import dev.spillway.testkit.workload.View;
import dev.spillway.testkit.workload.Windows;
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

  private record ViewReceipts(Windows windows, NavigableMap<Long, Receipt> byStepStart) {}

  private final Map<String, ViewReceipts> receiptsByView = new HashMap<>();
  private final String nameSuffix;

  ReceiptLog(Iterable<View> views, String nameSuffix, Violations violations) {
    super("window_receipts", false, violations);
    this.nameSuffix = nameSuffix;
    views.forEach(
        view ->
            receiptsByView.put(
                view.topic() + nameSuffix, new ViewReceipts(view.windows(), new TreeMap<>())));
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
      NavigableMap<Long, Receipt> receipts = view.byStepStart();
      long stepMillis = view.windows().stepMillis();
      long windowStart = Instant.parse(row.required("window_start").asText()).toEpochMilli();
      long windowEnd = Instant.parse(row.required("window_end").asText()).toEpochMilli();
      long expectedEnd = receipts.isEmpty() ? windowEnd : receipts.lastKey() + 2 * stepMillis;
      if (windowEnd != expectedEnd || !view.windows().hasWindow(windowStart, windowEnd)) {
        violations.add(
            Kind.RECEIPT,
            "expected the window from %s to %s, got %s"
                .formatted(
                    Instant.ofEpochMilli(view.windows().computeStart(expectedEnd)),
                    Instant.ofEpochMilli(expectedEnd),
                    row));
      }
      receipts.put(
          windowEnd - stepMillis,
          new Receipt(
              row.required("acknowledged_count").asLong(-1),
              row.required("processed_count").asLong(-1),
              row.required("dead_letter_count").asLong(-1),
              row.required("row_count").asLong(-1)));
    }
    return UNORDERED;
  }

  synchronized @Nullable Receipt findReceipt(View view, long stepStart) {
    ViewReceipts receipts = receiptsByView.get(view.topic() + nameSuffix);
    return receipts == null ? null : receipts.byStepStart().get(stepStart);
  }

  void compareWindow(View view, long stepStart, Receipt expected) {
    Receipt actual = findReceipt(view, stepStart);
    if (!expected.equals(actual)) {
      violations.add(
          Kind.RECEIPT,
          "%s of %s is %s, expected %s"
              .formatted(describeWindow(stepStart), view.topic(), actual, expected));
    }
  }
}
