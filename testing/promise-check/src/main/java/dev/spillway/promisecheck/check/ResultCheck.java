package dev.spillway.promisecheck.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.Json;
import dev.spillway.promisecheck.history.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Compares the rows, the receipt and each HTTP copy of every window with the expected results. */
final class ResultCheck {
  private static final Map<Entry.ReaderKind, Promise> ORDER_PROMISES =
      Map.of(
          Entry.ReaderKind.STREAM,
          Promise.STREAM_ORDER,
          Entry.ReaderKind.RANGE,
          Promise.RANGE_ORDER);

  private final History history;
  private final Topics topics;
  private final ExpectedResults expected;
  private final Report report;

  ResultCheck(History history, Topics topics, ExpectedResults expected, Report report) {
    this.history = history;
    this.topics = topics;
    this.expected = expected;
    this.report = report;
  }

  void run() {
    for (View view : View.values()) {
      var windowStarts = new TreeSet<>(expected.getWindowStarts(view));
      windowStarts.addAll(topics.getWindows(view.getTopic()).keySet());
      windowStarts.forEach(windowStart -> checkRows(view, windowStart));
      checkReceipts(view);
    }
    var startsByReader = new HashMap<String, List<Long>>();
    var viewsByReader = new HashMap<String, View>();
    for (Entry.Window window : history.select(Entry.Window.class)) {
      JsonNode json = Json.parse(window.json());
      long windowStart = Json.getMillis(json, "window_start");
      viewsByReader.put(window.reader(), window.view());
      startsByReader.computeIfAbsent(window.reader(), _ -> new ArrayList<>()).add(windowStart);
      if (windowStart < history.end.horizonMillis()) {
        checkHttpWindow(window, json, windowStart);
      }
    }
    ORDER_PROMISES.forEach(
        (kind, promise) -> {
          for (String reader : history.listReaders(kind)) {
            checkSequence(
                promise,
                reader,
                viewsByReader.getOrDefault(reader, View.REQUEST_EVENTS),
                startsByReader.getOrDefault(reader, List.of()));
          }
        });
  }

  private void checkRows(View view, long windowStart) {
    List<JsonNode> rows = getRows(view, windowStart);
    if (rows.stream().map(row -> row.path(view.getKeyColumn())).distinct().count() != rows.size()) {
      report.addViolation(Promise.EMITTED_ONCE, view + " repeats a key in window " + windowStart);
    }
    if (view == View.REQUEST_EVENTS) {
      return; // EventCheck has compared these rows with the acknowledgements.
    }
    List<String> actualRows =
        rows.stream()
            .map(
                row ->
                    row.<ObjectNode>deepCopy()
                        .remove(List.of("window_start", "window_end"))
                        .toString())
            .toList();
    compareRows(
        Promise.EXACT_RESULTS,
        view + " window " + windowStart,
        expected.computeRows(view, windowStart),
        actualRows);
  }

  private void checkReceipts(View view) {
    var windowStarts = new ArrayList<Long>();
    for (JsonNode receipt : topics.getReceipts(view)) {
      long windowStart = Json.getMillis(receipt, "window_start");
      windowStarts.add(windowStart);
      checkCounts(Promise.RECEIPTS, "the receipt", view, receipt);
      if (Json.getLong(receipt, "processed_count")
          != expected.getTotals(view, windowStart).eventCount) {
        report.addViolation(Promise.RECEIPTS, "wrong processed_count in " + receipt);
      }
    }
    report.addCount("windows", windowStarts.size());
    checkSequence(Promise.RECEIPTS, "the receipts of " + view, view, windowStarts);
  }

  private void checkHttpWindow(Entry.Window window, JsonNode json, long windowStart) {
    report.addCount("windows read over HTTP", 1);
    checkCounts(Promise.WHOLE_WINDOWS, window.reader(), window.view(), json);
    compareRows(
        Promise.WHOLE_WINDOWS,
        window.reader() + " window " + windowStart,
        getRows(window.view(), windowStart).stream().map(JsonNode::toString).toList(),
        json.required("rows").valueStream().map(JsonNode::toString).toList());
  }

  private void checkCounts(Promise promise, String source, View view, JsonNode json) {
    long windowStart = Json.getMillis(json, "window_start");
    ExpectedResults.Totals totals = expected.getTotals(view, windowStart);
    List<Long> expectedValues =
        List.of(
            windowStart + view.getWindowMillis(),
            totals.eventCount + totals.deadLetterCount,
            totals.deadLetterCount,
            (long) getRows(view, windowStart).size());
    List<Long> actualValues =
        List.of(
            Json.getMillis(json, "window_end"),
            Json.getLong(json, "acknowledged_count"),
            Json.getLong(json, "dead_letter_count"),
            Json.getLong(json, "row_count"));
    if (!actualValues.equals(expectedValues)) {
      report.addViolation(
          promise,
          source
              + " of "
              + view
              + " has [window_end, acknowledged_count, dead_letter_count, row_count] "
              + actualValues
              + ", expected "
              + expectedValues);
    }
  }

  /** Requires consecutive windows, from the first with events to the horizon. */
  private void checkSequence(Promise promise, String source, View view, List<Long> windowStarts) {
    long firstStart =
        expected.getWindowStarts(view).stream()
            .min(Long::compare)
            .orElse(history.end.horizonMillis());
    long nextStart =
        windowStarts.isEmpty() ? firstStart : Math.min(firstStart, windowStarts.getFirst());
    for (long windowStart : windowStarts) {
      if (windowStart != nextStart) {
        report.addViolation(
            promise, source + ": window " + windowStart + ", expected " + nextStart);
      }
      nextStart = windowStart + view.getWindowMillis();
    }
    if (nextStart < history.end.horizonMillis()) {
      report.addViolation(promise, source + ": no window from " + nextStart);
    }
  }

  private void compareRows(
      Promise promise, String source, List<String> expectedRows, List<String> actualRows) {
    Map<String, Long> surplus =
        new HashMap<>(
            actualRows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting())));
    expectedRows.forEach(row -> surplus.merge(row, -1L, Long::sum));
    surplus.forEach(
        (row, count) -> {
          if (count != 0) {
            report.addViolation(
                promise,
                source + (count > 0 ? " has the unexpected row " : " lacks the row ") + row);
          }
        });
  }

  private List<JsonNode> getRows(View view, long windowStart) {
    return topics.getWindows(view.getTopic()).getOrDefault(windowStart, List.of());
  }
}
