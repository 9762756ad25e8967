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
      var stepStarts = new TreeSet<>(expected.getStepStarts(view));
      // A window can have rows although its last step has no events.
      for (long stepStart = findFirstStepStart(view);
          stepStart < history.end.horizonMillis();
          stepStart += view.getStepMillis()) {
        stepStarts.add(stepStart);
      }
      stepStarts.addAll(topics.getWindows(view.getTopic()).keySet());
      stepStarts.forEach(stepStart -> checkRows(view, stepStart));
      checkReceipts(view);
    }
    var startsByReader = new HashMap<String, List<Long>>();
    var viewsByReader = new HashMap<String, View>();
    for (Entry.Window window : history.select(Entry.Window.class)) {
      JsonNode json = Json.parse(window.json());
      long stepStart = window.view().readStepStart(json);
      viewsByReader.put(window.reader(), window.view());
      startsByReader.computeIfAbsent(window.reader(), _ -> new ArrayList<>()).add(stepStart);
      if (stepStart < history.end.horizonMillis()) {
        checkHttpWindow(window, json, stepStart);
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

  private void checkRows(View view, long stepStart) {
    List<JsonNode> rows = getRows(view, stepStart);
    if (rows.stream().map(row -> row.path(view.getKeyColumn())).distinct().count() != rows.size()) {
      report.addViolation(Promise.EMITTED_ONCE, view + " repeats a key in window " + stepStart);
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
        view + " window " + stepStart,
        expected.computeRows(view, stepStart),
        actualRows);
  }

  private void checkReceipts(View view) {
    var stepStarts = new ArrayList<Long>();
    for (JsonNode receipt : topics.getReceipts(view)) {
      long stepStart = view.readStepStart(receipt);
      stepStarts.add(stepStart);
      checkCounts(Promise.RECEIPTS, "the receipt", view, receipt);
      if (Json.getLong(receipt, "processed_count")
          != expected.computeTotals(view, stepStart).eventCount) {
        report.addViolation(Promise.RECEIPTS, "wrong processed_count in " + receipt);
      }
    }
    report.addCount("windows", stepStarts.size());
    checkSequence(Promise.RECEIPTS, "the receipts of " + view, view, stepStarts);
  }

  private void checkHttpWindow(Entry.Window window, JsonNode json, long stepStart) {
    report.addCount("windows read over HTTP", 1);
    checkCounts(Promise.WHOLE_WINDOWS, window.reader(), window.view(), json);
    compareRows(
        Promise.WHOLE_WINDOWS,
        window.reader() + " window " + stepStart,
        getRows(window.view(), stepStart).stream().map(JsonNode::toString).toList(),
        json.required("rows").valueStream().map(JsonNode::toString).toList());
  }

  private void checkCounts(Promise promise, String source, View view, JsonNode json) {
    long stepStart = view.readStepStart(json);
    ExpectedResults.Totals totals = expected.computeTotals(view, stepStart);
    List<Long> expectedValues =
        List.of(
            view.getWindowStart(stepStart),
            totals.eventCount + totals.deadLetterCount,
            totals.deadLetterCount,
            (long) getRows(view, stepStart).size());
    List<Long> actualValues =
        List.of(
            Json.getMillis(json, "window_start"),
            Json.getLong(json, "acknowledged_count"),
            Json.getLong(json, "dead_letter_count"),
            Json.getLong(json, "row_count"));
    if (stepStart != view.getStepStart(stepStart)) {
      report.addViolation(
          promise, source + " of " + view + " has a step that starts at " + stepStart);
    }
    if (!actualValues.equals(expectedValues)) {
      report.addViolation(
          promise,
          source
              + " of "
              + view
              + " has [window_start, acknowledged_count, dead_letter_count, row_count] "
              + actualValues
              + ", expected "
              + expectedValues);
    }
  }

  /** Requires consecutive windows, from the first with events to the horizon. */
  private void checkSequence(Promise promise, String source, View view, List<Long> stepStarts) {
    long firstStart = findFirstStepStart(view);
    long nextStart =
        stepStarts.isEmpty() ? firstStart : Math.min(firstStart, stepStarts.getFirst());
    for (long stepStart : stepStarts) {
      if (stepStart != nextStart) {
        report.addViolation(promise, source + ": window " + stepStart + ", expected " + nextStart);
      }
      nextStart = stepStart + view.getStepMillis();
    }
    if (nextStart < history.end.horizonMillis()) {
      report.addViolation(promise, source + ": no window from " + nextStart);
    }
  }

  private long findFirstStepStart(View view) {
    return expected.getStepStarts(view).stream()
        .min(Long::compare)
        .orElse(history.end.horizonMillis());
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

  private List<JsonNode> getRows(View view, long stepStart) {
    return topics.getWindows(view.getTopic()).getOrDefault(stepStart, List.of());
  }
}
