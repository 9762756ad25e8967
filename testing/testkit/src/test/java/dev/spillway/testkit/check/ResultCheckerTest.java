package dev.spillway.testkit.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.testkit.check.Violations.Kind;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.oracle.SecondEvents;
import dev.spillway.testkit.oracle.WindowTotals;
import dev.spillway.testkit.workload.Event;
import dev.spillway.testkit.workload.ExtraView;
import dev.spillway.testkit.workload.Workload;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test changes one detail of a correct two-window history, whose rows are written out. */
class ResultCheckerTest {
  private static final long START = 1_800_000_000_000L;
  private static final String LONG_VIEW = "products_per_2_s";
  private static final int SELLER = Event.getSellerId(5);

  private final Violations violations = new Violations();
  private final ResultChecker checker =
      new ResultChecker(
          Workload.FRAUD,
          List.of(ExtraView.forName(LONG_VIEW)),
          Target.of("", List.of()),
          Duration.ofMillis(20),
          violations);
  private final Map<String, List<String>> rowsByTopic = new HashMap<>();
  private final List<WindowTotals> windows =
      List.of(checker.createTotals(), checker.createTotals());

  @BeforeEach
  void createHistory() {
    addRow(LONG_VIEW, 0, 2, "'product_id':5,'event_count':4,'total_amount':23.00");
    addRow(LONG_VIEW, 0, 2, "'product_id':9,'event_count':4,'total_amount':6.00");
    for (int window = 0; window < windows.size(); window++) {
      addEvent(window, Event.Type.CLICK, 9, 0, 700);
      addEvent(window, Event.Type.ADD_TO_CART, 9, 300, 0);
      addEvent(window, Event.Type.PURCHASE, 5, 1050, 999);
      addEvent(window, Event.Type.PURCHASE, 5, 100, 699);
      windows
          .get(window)
          .addEvent(new Event(40 + window, 0, Event.Type.CLICK, 0, 1, 5, 0, 0, 0, true), null);

      addRow("product_stats", window, "'product_id':5,'clicks':0,'purchases':2,'revenue':11.50");
      addRow("product_stats", window, "'product_id':9,'clicks':1,'purchases':0,'revenue':null");
      addRow("top_products", window, "'product_id':5,'event_count':2,'row_num':1");
      addRow("top_products", window, "'product_id':9,'event_count':2,'row_num':2");
      addRow("top_sellers", window, "'seller_id':" + SELLER + ",'revenue':11.50,'row_num':1");
      addRow(
          "suspicious_products",
          window,
          "'product_id':5,'suspicious_events':1,'amount_at_risk':10.50");
      addRow(
          "suspicious_products",
          window,
          "'product_id':9,'suspicious_events':1,'amount_at_risk':null");
      for (String view :
          List.of("product_stats", "top_products", "top_sellers", "suspicious_products")) {
        addRow(
            "window_receipts",
            window,
            "'view':'%s','acknowledged_count':5,'processed_count':4,'dead_letter_count':1,'row_count':%d"
                .formatted(view, view.equals("top_sellers") ? 1 : 2));
      }
      addRow(
          "dead_letters",
          window,
          "'table':'events','arrival_time':'%s','payload':'bad-%d'"
              .formatted(Instant.ofEpochMilli(START + 1000L * window + 500), 40 + window));
    }
    addRow(
        "window_receipts",
        0,
        2,
        "'view':'%s','acknowledged_count':10,'processed_count':8,'dead_letter_count':2,'row_count':2"
            .formatted(LONG_VIEW));
  }

  @Test
  void acceptsTheCorrectHistory() throws InterruptedException {
    assertThat(checkHistory()).isEmpty();
  }

  @Test
  void failsOnADroppedRow() throws InterruptedException {
    getRows("product_stats").remove(1);

    assertThat(checkHistory()).containsExactly(Kind.MISSING_ROW);
    assertThat(violations.getExamples())
        .containsExactly(
            "MISSING_ROW: product_stats window 2027-01-15T08:00:00Z lacks"
                + " {product_id=9, clicks=1, purchases=0, revenue=null}");
  }

  @Test
  void failsOnADuplicatedRow() throws InterruptedException {
    getRows("top_sellers").addFirst(getRows("top_sellers").getFirst());

    assertThat(checkHistory()).containsExactly(Kind.DUPLICATE_ROW);
  }

  @Test
  void failsOnADuplicateThatArrivesAfterTheComparison() throws InterruptedException {
    checkHistory();
    addRecord("top_sellers", 0, 2, getRows("top_sellers").getLast(), 0);
    checker.checkRemainingRows(START, START + 1000);

    assertThat(violations.getCounts()).containsOnlyKeys(Kind.UNEXPECTED_ROW);
  }

  @Test
  void failsOnASumThatIsWrongByOneCent() throws InterruptedException {
    replaceText("suspicious_products", 2, "10.50", "10.51");

    assertThat(checkHistory()).containsExactly(Kind.WRONG_ROW);
  }

  @Test
  void failsOnALongWindowThatCountsOnlyOneOfItsSeconds() throws InterruptedException {
    replaceText(LONG_VIEW, 0, "\"event_count\":4", "\"event_count\":2");

    assertThat(checkHistory()).containsExactly(Kind.WRONG_ROW);
  }

  @Test
  void timesALongWindowWithTheSecondInWhichItEnds() {
    addRecord(LONG_VIEW, 0, 0, getRows(LONG_VIEW).getFirst(), 77);

    assertThat(checker.findLastRowMicros(START)).isEmpty();
    assertThat(checker.findLastRowMicros(START + 1000)).hasValue(77);
  }

  @Test
  void failsOnZeroInsteadOfNull() throws InterruptedException {
    replaceText("product_stats", 1, "null", "0.00");

    assertThat(checkHistory()).containsExactly(Kind.WRONG_ROW);
  }

  @Test
  void failsOnATieBrokenTheWrongWay() throws InterruptedException {
    replaceText("top_products", 0, "\"row_num\":1", "\"row_num\":2");
    replaceText("top_products", 1, "\"row_num\":2", "\"row_num\":1");

    assertThat(checkHistory()).containsExactly(Kind.WRONG_ROW);
  }

  @Test
  void failsOnReorderedWindows() throws InterruptedException {
    Collections.swap(getRows("product_stats"), 0, 2);

    assertThat(checkHistory()).containsExactly(Kind.WINDOW_ORDER);
  }

  @Test
  void failsOnARowOfAWindowWithoutInput() throws InterruptedException {
    addRow("top_products", 2, "'product_id':5,'event_count':1,'row_num':1");

    assertThat(checkHistory()).containsExactly(Kind.UNEXPECTED_ROW);
  }

  @Test
  void failsOnADecimalWithoutItsScale() throws InterruptedException {
    replaceText("top_sellers", 0, "11.50", "11.5");

    assertThat(checkHistory()).contains(Kind.MALFORMED_ROW);
  }

  @Test
  void failsOnAnOffsetGap() {
    addRecord("top_sellers", 0, 7, getRows("top_sellers").get(0), 0);
    addRecord("top_sellers", 0, 9, getRows("top_sellers").get(1), 0);

    assertThat(violations.getCounts()).containsOnlyKeys(Kind.OFFSET_ORDER);
  }

  @Test
  void failsOnAKeyInTwoPartitions() {
    addRecord("top_sellers", 0, 0, getRows("top_sellers").get(0), 0);
    addRecord("top_sellers", 1, 0, getRows("top_sellers").get(1), 0);

    assertThat(violations.getCounts()).containsOnlyKeys(Kind.KEY_CHANGED_PARTITION);
  }

  @Test
  void failsOnAWrongReceipt() throws InterruptedException {
    replaceText("window_receipts", 3, "\"acknowledged_count\":5", "\"acknowledged_count\":6");

    assertThat(checkHistory()).containsExactly(Kind.RECEIPT);
  }

  @Test
  void failsOnAMissingReceipt() throws InterruptedException {
    getRows("window_receipts").removeLast();

    assertThat(checkHistory()).containsExactly(Kind.RECEIPT);
  }

  @Test
  void failsOnARepeatedReceipt() throws InterruptedException {
    getRows("window_receipts").add(getRows("window_receipts").getLast());

    assertThat(checkHistory()).containsExactly(Kind.RECEIPT);
  }

  @Test
  void failsOnAMissingDeadLetter() throws InterruptedException {
    getRows("dead_letters").removeFirst();

    assertThat(checkHistory()).containsExactly(Kind.DEAD_LETTER);
  }

  @Test
  void failsOnARepeatedDeadLetter() throws InterruptedException {
    getRows("dead_letters").add(getRows("dead_letters").getLast());

    assertThat(checkHistory()).containsExactly(Kind.DEAD_LETTER);
  }

  private Set<Kind> checkHistory() throws InterruptedException {
    rowsByTopic.forEach(
        (topic, rows) -> {
          for (int offset = 0; offset < rows.size(); offset++) {
            addRecord(topic, 0, offset, rows.get(offset), offset);
          }
        });
    checker.checkWindow(START, windows.get(0), new SecondEvents());
    checker.checkWindow(START + 1000, windows.get(1), new SecondEvents());
    checker.checkRemainingRows(START, START + 1000);
    return violations.getCounts().keySet();
  }

  /** The test's fraud model returns the dwell time as the score. */
  private void addEvent(int window, Event.Type type, int productId, long cents, int score) {
    Event event = new Event(0, 0, type, 0, 1, productId, 1, cents, score, false);
    windows.get(window).addEvent(event, (_, _, _, dwellMillis) -> dwellMillis);
  }

  private void addRow(String topic, int window, String members) {
    addRow(topic, window, 1, members);
  }

  private void addRow(String topic, int window, int windowSeconds, String members) {
    Instant start = Instant.ofEpochMilli(START).plusSeconds(window);
    String row =
        "{'window_start':'%s','window_end':'%s',%s}"
            .formatted(start, start.plusSeconds(windowSeconds), members);
    getRows(topic).add(row.replace('\'', '"'));
  }

  private void replaceText(String topic, int offset, String text, String replacement) {
    getRows(topic).set(offset, getRows(topic).get(offset).replace(text, replacement));
  }

  private List<String> getRows(String topic) {
    return rowsByTopic.computeIfAbsent(topic, _ -> new ArrayList<>());
  }

  private TopicLog getLog(String topic) {
    return checker.getLogs().stream()
        .filter(log -> log.getTopic().equals(topic))
        .findAny()
        .orElseThrow();
  }

  private void addRecord(
      String topic, int partition, long offset, String row, long receivedMicros) {
    getLog(topic)
        .addRecords(
            List.of(new ConsumerRecord<>(topic, partition, offset, null, row.getBytes(UTF_8))),
            receivedMicros);
  }
}
