package dev.spillway.testkit.check;

import com.carrotsearch.hppc.LongArrayList;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.spillway.testkit.check.RowParser.WindowedRow;
import dev.spillway.testkit.check.Violations.Kind;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.oracle.Row;
import dev.spillway.testkit.workload.View;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the keyed subscribers of one view have received. Subscriber {@code i} follows the key {@code
 * i + 1}, and must get each window once, in order, with exactly that key's row. Thread-safe.
 */
public final class KeyedLog {
  private static final JsonFactory JSON = new JsonFactory();

  private record ParsedEvent(long stepStart, List<WindowedRow> rows) {}

  private final View view;
  private final Violations violations;
  private final RowParser parser;

  /** The rows of all subscribers together. */
  private final ViewLog rows;

  /** For each subscriber, the step after its latest window, or 0. */
  private final long[] nextStepStarts;

  private final Map<Long, LongArrayList> receiptMicrosByStep = new HashMap<>();

  public KeyedLog(View view, int subscriberCount, Target target, Violations violations) {
    this.view = view;
    this.violations = violations;
    parser = new RowParser(view, true);
    rows = new ViewLog(view, target, violations);
    nextStepStarts = new long[subscriberCount];
  }

  public View getView() {
    return view;
  }

  public String getTopic() {
    return rows.getTopic();
  }

  public int getSubscriberCount() {
    return nextStepStarts.length;
  }

  /** Adds the {@code data} of one server-sent event. */
  public synchronized void addEvent(int subscriberIndex, byte[] data, long receivedMicros) {
    ParsedEvent event;
    try {
      event = parseEvent(data);
    } catch (IOException | RuntimeException e) {
      String text = new String(data, StandardCharsets.UTF_8);
      report(Kind.MALFORMED_ROW, subscriberIndex, "got " + text + ": " + e.getMessage());
      return;
    }
    long expectedStart = nextStepStarts[subscriberIndex];
    if (expectedStart != 0 && event.stepStart != expectedStart) {
      report(
          Kind.WINDOW_ORDER,
          subscriberIndex,
          "got the step at %d, expected %d".formatted(event.stepStart, expectedStart));
    }
    nextStepStarts[subscriberIndex] = event.stepStart + view.windows().stepMillis();
    for (WindowedRow row : event.rows) {
      if (row.row().key() == subscriberIndex + 1 && row.stepStart() == event.stepStart) {
        rows.addRow(row, receivedMicros);
      } else {
        report(Kind.UNEXPECTED_ROW, subscriberIndex, "got " + row.row().describe(view));
      }
    }
    receiptMicrosByStep
        .computeIfAbsent(event.stepStart, _ -> new LongArrayList())
        .add(receivedMicros);
  }

  /** Reports what no correct server does to a subscriber. */
  public void reportFailure(int subscriberIndex, String description) {
    report(Kind.SUBSCRIBER_FAILURE, subscriberIndex, description);
  }

  synchronized int countReceipts(long stepStart) {
    LongArrayList receipts = receiptMicrosByStep.get(stepStart);
    return receipts == null ? 0 : receipts.size();
  }

  /** Returns the times at which a window was received, and discards them. */
  public synchronized long[] removeReceipts(long stepStart) {
    LongArrayList receipts = receiptMicrosByStep.remove(stepStart);
    return receipts == null ? new long[0] : receipts.toArray();
  }

  /** {@code expectedRows} are those of all keys. */
  synchronized void compareWindow(long stepStart, List<Row> expectedRows) {
    rows.compareWindow(
        stepStart,
        expectedRows.stream()
            .filter(row -> row.key() >= 1 && row.key() <= getSubscriberCount())
            .toList());
    if (countReceipts(stepStart) != getSubscriberCount()) {
      violations.add(
          Kind.MISSING_ROW,
          "%s reached %d of %d keyed subscribers"
              .formatted(
                  rows.describeWindow(stepStart), countReceipts(stepStart), getSubscriberCount()));
    }
  }

  private ParsedEvent parseEvent(byte[] data) throws IOException {
    List<WindowedRow> parsedRows = new ArrayList<>();
    long windowEnd = 0;
    long rowCount = -1;
    try (JsonParser event = JSON.createParser(data)) {
      event.nextToken();
      for (String name; (name = event.nextFieldName()) != null; ) {
        event.nextToken();
        switch (name) {
          case "window_end" -> windowEnd = Instant.parse(event.getText()).toEpochMilli();
          case "row_count" -> rowCount = event.getLongValue();
          case "rows" -> {
            while (event.nextToken() == JsonToken.START_OBJECT) {
              int start = (int) event.currentTokenLocation().getByteOffset();
              int end = (int) event.skipChildren().currentLocation().getByteOffset();
              parsedRows.add(parser.parseRow(Arrays.copyOfRange(data, start, end)));
            }
          }
          default -> event.skipChildren();
        }
      }
    }
    if (windowEnd == 0 || rowCount != parsedRows.size()) {
      throw new IOException("window_end is missing, or row_count differs from the rows");
    }
    return new ParsedEvent(windowEnd - view.windows().stepMillis(), parsedRows);
  }

  private void report(Kind kind, int subscriberIndex, String description) {
    violations.add(
        kind,
        "the subscriber of key %d of %s %s"
            .formatted(subscriberIndex + 1, getTopic(), description));
  }
}
