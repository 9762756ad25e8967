package dev.spillway.promisecheck;

import static dev.spillway.promisecheck.SampleHistory.HORIZON;
import static dev.spillway.promisecheck.SampleHistory.START;
import static dev.spillway.promisecheck.SampleHistory.createAcknowledgement;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.promisecheck.check.Checker;
import dev.spillway.promisecheck.check.Promise;
import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Plants one defect at a time in a correct history, and expects the matching violation. */
class CheckerTest {
  private static final String EVERY_READER = "";
  private static final String FULL_MASK = "\"event_count\":60,\"event_mask\":" + ((1L << 60) - 1);

  record Defect(Promise promise, String description, Consumer<List<Entry>> mutation) {
    @Override
    public String toString() {
      return promise + ": " + description;
    }
  }

  static Stream<Defect> listDefects() {
    return Stream.of(
            listEventDefects(),
            listResultDefects(),
            listLongWindowDefects(),
            listReaderDefects(),
            listRecoveryDefects())
        .flatMap(List::stream);
  }

  private static List<Defect> listEventDefects() {
    return List.of(
        new Defect(
            Promise.NO_LOSS,
            "a request is missing",
            append(createAcknowledgement(2, START + 1200))),
        new Defect(
            Promise.NO_LOSS,
            "one event is missing",
            replaceText(
                "request_events",
                FULL_MASK,
                "\"event_count\":59,\"event_mask\":" + ((1L << 60) - 2))),
        new Defect(
            Promise.NO_LOSS,
            "a dead letter is missing",
            editRows(EVERY_READER, "dead_letters", List::clear)),
        new Defect(
            Promise.NO_DUPLICATE,
            "one event replaces another",
            replaceText(
                "request_events",
                FULL_MASK,
                "\"event_count\":60,\"event_mask\":" + ((1L << 60) - 2))),
        new Defect(
            Promise.NO_DUPLICATE,
            "a request is in two windows",
            replaceText("request_events", "\"request_id\":3", "\"request_id\":1")),
        new Defect(
            Promise.NO_DUPLICATE,
            "a dead letter repeats",
            editRows(EVERY_READER, "dead_letters", rows -> repeatRow(rows, rows.getFirst()))),
        new Defect(
            Promise.NO_LOSS,
            "a view's dead letter is missing",
            editRows(EVERY_READER, "dead_letters", List::removeLast)),
        new Defect(
            Promise.DEAD_LETTERS,
            "a dead letter names another view",
            replaceText("dead_letters", "product_totals", "risk_totals")),
        new Defect(
            Promise.DEAD_LETTERS,
            "a wrong type fails every view",
            replaceText("dead_letters", "\"product_totals\"", "null")),
        new Defect(
            Promise.NO_DUPLICATE,
            "a view's dead letter repeats",
            editRows(EVERY_READER, "dead_letters", rows -> repeatRow(rows, rows.getLast()))),
        new Defect(
            Promise.ACKNOWLEDGED_WINDOW,
            "the next window",
            append(createAcknowledgement(3, START + 1499))),
        new Defect(
            Promise.STABLE_ACKNOWLEDGEMENT,
            "a retry has another time",
            append(createAcknowledgement(0, START + 101))),
        new Defect(
            Promise.STABLE_ACKNOWLEDGEMENT,
            "a retry is refused",
            append(new Entry.Failure(0, true, "429", START))),
        new Defect(
            Promise.STABLE_ACKNOWLEDGEMENT,
            "offsets overlap",
            append(new Entry.Acknowledgement(3, 0, 60, 0, 119, START + 1700, START))),
        new Defect(
            Promise.REFUSED_NOT_COUNTED,
            "every attempt was refused",
            entries -> entries.remove(new Entry.Failure(3, false, "503", START))),
        new Defect(
            Promise.REFUSED_NOT_COUNTED,
            "never sent",
            replaceText("request_events", "\"request_id\":3", "\"request_id\":9")),
        new Defect(
            Promise.ATOMIC_REQUEST,
            "a part is stored",
            replaceText(
                "request_events", "3," + FULL_MASK, "3,\"event_count\":2,\"event_mask\":3")),
        new Defect(
            Promise.DEAD_LETTERS,
            "wrong offset",
            replaceText("dead_letters", "\"offset\":5", "\"offset\":6")),
        new Defect(
            Promise.DEAD_LETTERS,
            "changed payload",
            replaceText("dead_letters", "product_id", "product")),
        new Defect(
            Promise.DEAD_LETTERS,
            "a bad event is counted",
            replaceText(
                "request_events",
                "\"event_count\":59,\"event_mask\":" + ((1L << 60) - 1 - 32),
                FULL_MASK)));
  }

  private static List<Defect> listResultDefects() {
    return List.of(
        new Defect(
            Promise.EXACT_RESULTS,
            "wrong sum",
            replaceText("product_totals", "\"revenue\":", "\"revenue\":1")),
        new Defect(
            Promise.EXACT_RESULTS,
            "wrong rank",
            replaceText("ranked_products", "\"row_num\":10", "\"row_num\":9")),
        new Defect(
            Promise.EXACT_RESULTS,
            "a window is skipped",
            editRows(EVERY_READER, "risk_totals", List::removeLast)),
        new Defect(
            Promise.EMITTED_ONCE,
            "a row repeats",
            editRows(EVERY_READER, "risk_totals", rows -> repeatRow(rows, rows.getLast()))),
        new Defect(
            Promise.WINDOW_ORDER,
            "an old window follows",
            editRows(EVERY_READER, "risk_totals", rows -> repeatRow(rows, rows.getFirst()))),
        new Defect(
            Promise.WINDOW_ORDER,
            "wrong timestamp",
            editRows(
                EVERY_READER,
                "risk_totals",
                rows -> rows.replaceAll(row -> new Entry.Row(row.offset(), START, row.json())))),
        new Defect(
            Promise.WINDOW_ORDER,
            "a key changes partition",
            entries ->
                entries.add(
                    new Entry.Fetch(
                        "REREAD", "risk_totals", 1, findRows(entries, "risk_totals"), HORIZON))),
        new Defect(
            Promise.RECEIPTS,
            "an empty window has none",
            editRows(EVERY_READER, "window_receipts", rows -> rows.remove(1))),
        new Defect(
            Promise.RECEIPTS,
            "the last is missing",
            editRows(EVERY_READER, "window_receipts", List::removeLast)),
        new Defect(
            Promise.RECEIPTS,
            "wrong row_count",
            replaceText("window_receipts", "\"row_count\":10", "\"row_count\":9")),
        new Defect(
            Promise.RECEIPTS,
            "wrong processed_count",
            replaceText("window_receipts", "\"processed_count\":59", "\"processed_count\":60")));
  }

  private static List<Defect> listLongWindowDefects() {
    return List.of(
        new Defect(
            Promise.EXACT_RESULTS,
            "a HOP counts a viewer once per step",
            countRepeatedViewers("recent_viewers")),
        new Defect(
            Promise.EXACT_RESULTS,
            "a CUMULATE counts a viewer twice",
            countRepeatedViewers("cumulative_viewers")),
        new Defect(
            Promise.EXACT_RESULTS,
            "a HOP omits a step without events",
            removeRowsOfWindow("recent_viewers", START + 6000)),
        new Defect(
            Promise.EXACT_RESULTS,
            "a CUMULATE omits a step without events",
            removeRowsOfWindow("cumulative_viewers", HORIZON)),
        new Defect(
            Promise.EXACT_RESULTS,
            "a HOP keeps an expired group",
            editRows(
                EVERY_READER,
                "recent_viewers",
                rows ->
                    rows.add(
                        new Entry.Row(
                            rows.size(),
                            HORIZON - 1,
                            rows.getLast()
                                .json()
                                .replace(formatTime(START + 10_500), formatTime(HORIZON))
                                .replace(formatTime(START + 1500), formatTime(START + 3000)))))),
        new Defect(
            Promise.WINDOW_ORDER,
            "a CUMULATE starts late",
            replaceText("cumulative_viewers", formatTime(START), formatTime(START + 1000))),
        new Defect(
            Promise.WINDOW_ORDER,
            "a HOP starts late",
            replaceText("recent_viewers", formatTime(START - 7500), formatTime(START))),
        new Defect(
            Promise.WINDOW_ORDER,
            "an earlier step of a CUMULATE follows",
            editRows(EVERY_READER, "cumulative_viewers", rows -> repeatRow(rows, rows.getFirst()))),
        new Defect(
            Promise.RECEIPTS,
            "a HOP's receipt has the start of its step",
            replaceText("window_receipts", formatTime(START - 7500), formatTime(START))),
        new Defect(
            Promise.RECEIPTS,
            "a CUMULATE's receipt counts only its last step",
            editRows(
                EVERY_READER,
                "window_receipts",
                rows -> {
                  Entry.Row last = rows.removeLast();
                  rows.add(
                      new Entry.Row(
                          last.offset(),
                          last.timestamp(),
                          last.json()
                              .replace("\"acknowledged_count\":180", "\"acknowledged_count\":0")));
                })),
        new Defect(
            Promise.STREAM_ORDER,
            "a CUMULATE lacks a step",
            removeWindow("STREAM-CUMULATIVE_VIEWERS", 1)),
        new Defect(
            Promise.RANGE_ORDER, "a HOP lacks a step", removeWindow("RANGE-RECENT_VIEWERS", 1)));
  }

  private static List<Defect> listReaderDefects() {
    return List.of(
        new Defect(
            Promise.STABLE_OFFSETS,
            "a node has other bytes",
            editRows(
                "REREAD",
                "risk_totals",
                rows ->
                    rows.replaceAll(
                        row -> new Entry.Row(row.offset(), row.timestamp(), row.json() + " ")))),
        new Defect(
            Promise.CONTIGUOUS_READS,
            "a gap",
            editRows("ASSIGNED", "ranked_products", rows -> rows.remove(3))),
        new Defect(
            Promise.CONTIGUOUS_READS,
            "a repeat",
            editRows("GROUP", "ranked_products", rows -> rows.add(rows.getLast()))),
        new Defect(
            Promise.CONTIGUOUS_READS,
            "a node lacks the end",
            editRows("REREAD", "ranked_products", List::removeLast)),
        new Defect(
            Promise.GROUP_OFFSETS,
            "resumes after an unread row",
            editRows("GROUP", "ranked_products", List::removeFirst)),
        new Defect(
            Promise.GROUP_OFFSETS,
            "a commit is lost",
            entries -> entries.addFirst(new Entry.Commit("ranked_products", 0, 1))),
        new Defect(
            Promise.WHOLE_WINDOWS,
            "rows are missing",
            entries ->
                entries.replaceAll(
                    entry ->
                        entry instanceof Entry.Window window
                            ? new Entry.Window(
                                window.reader(),
                                window.view(),
                                window.json().replaceFirst("\\[.*]", "[]"),
                                HORIZON)
                            : entry)),
        new Defect(Promise.STREAM_ORDER, "a gap", removeWindow("STREAM", 1)),
        new Defect(Promise.STREAM_ORDER, "the first window is missing", removeWindow("STREAM", 0)),
        new Defect(
            Promise.STREAM_ORDER,
            "a repeat",
            entries -> entries.addFirst(findWindow(entries, "STREAM", 0))),
        new Defect(Promise.RANGE_ORDER, "a gap", removeWindow("RANGE", 1)),
        new Defect(
            Promise.OFFSET_LOOKUP,
            "the window's first row is skipped",
            append(new Entry.OffsetLookup("ranked_products", 0, START + 1000, 11))),
        new Defect(
            Promise.OFFSET_LOOKUP,
            "the window is not found",
            append(new Entry.OffsetLookup("ranked_products", 0, START, Entry.NO_OFFSET))));
  }

  private static List<Defect> listRecoveryDefects() {
    return List.of(
        new Defect(
            Promise.RECOVERY,
            "a request never completes",
            append(new Entry.Request(4, "kafka", START))),
        new Defect(
            Promise.RECOVERY,
            "an undocumented answer",
            append(new Entry.ClientError("http", "500"))),
        new Defect(
            Promise.RECOVERY,
            "a long stall",
            entries -> entries.set(entries.size() - 1, new Entry.End(HORIZON, START + 31_000))),
        new Defect(
            Promise.WINDOW_LATENESS,
            "a consumer is late",
            entries ->
                entries.replaceAll(
                    entry ->
                        entry instanceof Entry.Fetch fetch
                            ? new Entry.Fetch(
                                fetch.reader(),
                                fetch.topic(),
                                fetch.partition(),
                                fetch.rows(),
                                START + 31_000)
                            : entry)),
        new Defect(
            Promise.WINDOW_LATENESS,
            "an event stream is late",
            entries ->
                entries.replaceAll(
                    entry ->
                        entry instanceof Entry.Window window
                            ? new Entry.Window(
                                window.reader(), window.view(), window.json(), START + 31_000)
                            : entry)));
  }

  @Test
  void acceptsCorrectHistoryAfterFileRoundTrip(@TempDir Path directory) throws IOException {
    Path path = directory.resolve("history.zst");
    try (var file = new HistoryFile(path)) {
      SampleHistory.createEntries().forEach(file::append);
    }
    List<Entry> entries = HistoryFile.read(path);
    assertThat(entries).isEqualTo(SampleHistory.createEntries());
    assertThat(Checker.checkHistory(entries).getViolatedPromises()).isEmpty();
  }

  @Test
  void acceptsReceiptOfAnotherViewAfterTheLastRead() {
    List<Entry> entries = SampleHistory.createEntries();
    String receipt =
        "{\"view\":\"other\",\"window_start\":\"" + Instant.ofEpochMilli(START) + "\"}";
    var row = new Entry.Row(findRows(entries, "window_receipts").size(), START + 19_999, receipt);
    entries.add(new Entry.Fetch("ASSIGNED", "window_receipts", 0, List.of(row), HORIZON));
    assertThat(Checker.checkHistory(entries).getViolatedPromises()).isEmpty();
  }

  @Test
  void rejectsUnfinishedHistory() {
    List<Entry> entries = SampleHistory.createEntries();
    entries.removeLast();
    assertThatThrownBy(() -> Checker.checkHistory(entries)).hasMessageContaining("no End entry");
  }

  @ParameterizedTest
  @MethodSource("listDefects")
  void detectsDefect(Defect defect) {
    List<Entry> entries = SampleHistory.createEntries();
    defect.mutation().accept(entries);
    assertThat(Checker.checkHistory(entries).getViolatedPromises()).contains(defect.promise());
  }

  @ParameterizedTest
  @CsvSource({"3000, false", "30000, false", "30001, true", "70000, true"})
  void countsStallOfDeadLetterReaderOnlyWhileARowIsUnread(long readDelayMillis, boolean isStall) {
    List<Entry> entries = SampleHistory.createEntries();
    entries.set(entries.size() - 1, new Entry.End(HORIZON, START + 65_000));
    entries.replaceAll(
        entry ->
            entry instanceof Entry.Fetch fetch && fetch.topic().equals("dead_letters")
                ? new Entry.Fetch(
                    fetch.reader(), fetch.topic(), 0, fetch.rows(), START + readDelayMillis)
                : entry);
    String report = Checker.checkHistory(entries).format();
    assertThat(report).contains("no progress of ASSIGNED on product_totals");
    assertThat(report.contains("no progress of ASSIGNED on dead_letters")).isEqualTo(isStall);
  }

  @ParameterizedTest
  @CsvSource({"sales, false", "checked_events, true", "trials, true"})
  void skipsOnlyDeadLettersOfTheJoinsWorkload(String table, boolean isViolation) {
    List<Entry> entries = SampleHistory.createEntries();
    String json =
        "{\"table\":\"%s\",\"window_start\":\"%s\",\"payload\":\"{}\"}"
            .formatted(table, formatTime(START));
    editRows(EVERY_READER, "dead_letters", rows -> repeatRow(rows, new Entry.Row(0, START, json)))
        .accept(entries);
    assertThat(Checker.checkHistory(entries).getViolatedPromises().contains(Promise.DEAD_LETTERS))
        .isEqualTo(isViolation);
  }

  @Test
  void hasDefectForEveryPromise() {
    assertThat(listDefects().map(Defect::promise)).containsAll(Arrays.asList(Promise.values()));
  }

  private static Consumer<List<Entry>> append(Entry entry) {
    return entries -> entries.add(entry);
  }

  private static Consumer<List<Entry>> replaceText(String topic, String oldText, String newText) {
    return editRows(
        EVERY_READER,
        topic,
        rows ->
            rows.replaceAll(
                row ->
                    new Entry.Row(
                        row.offset(), row.timestamp(), row.json().replace(oldText, newText))));
  }

  /** Replaces each {@code viewer_count} with its row's {@code event_count}. */
  private static Consumer<List<Entry>> countRepeatedViewers(String topic) {
    return editRows(
        EVERY_READER,
        topic,
        rows ->
            rows.replaceAll(
                row ->
                    new Entry.Row(
                        row.offset(),
                        row.timestamp(),
                        row.json().replaceFirst("(\\d+)(,\"viewer_count\":)\\d+", "$1$2$1"))));
  }

  private static Consumer<List<Entry>> removeRowsOfWindow(String topic, long windowEnd) {
    return editRows(
        EVERY_READER, topic, rows -> rows.removeIf(row -> row.timestamp() == windowEnd - 1));
  }

  private static String formatTime(long timeMillis) {
    return Instant.ofEpochMilli(timeMillis).toString();
  }

  private static Consumer<List<Entry>> editRows(
      String reader, String topic, Consumer<List<Entry.Row>> edit) {
    return entries -> {
      entries.replaceAll(
          entry -> {
            if (entry instanceof Entry.Fetch fetch
                && fetch.topic().equals(topic)
                && fetch.reader().startsWith(reader)) {
              var rows = new ArrayList<>(fetch.rows());
              edit.accept(rows);
              return new Entry.Fetch(
                  fetch.reader(), topic, fetch.partition(), rows, fetch.timeMillis());
            }
            return entry;
          });
      entries.removeIf(entry -> entry instanceof Entry.Fetch fetch && fetch.rows().isEmpty());
    };
  }

  private static void repeatRow(List<Entry.Row> rows, Entry.Row row) {
    rows.add(new Entry.Row(rows.size(), row.timestamp(), row.json()));
  }

  private static List<Entry.Row> findRows(List<Entry> entries, String topic) {
    return entries.stream()
        .flatMap(
            entry ->
                entry instanceof Entry.Fetch fetch && fetch.topic().equals(topic)
                    ? Stream.of(fetch.rows())
                    : Stream.empty())
        .findFirst()
        .orElseThrow();
  }

  private static Consumer<List<Entry>> removeWindow(String reader, int index) {
    return entries -> entries.remove(findWindow(entries, reader, index));
  }

  private static Entry findWindow(List<Entry> entries, String reader, int index) {
    return entries.stream()
        .filter(entry -> entry instanceof Entry.Window window && window.reader().startsWith(reader))
        .toList()
        .get(index);
  }
}
