package dev.spillway.simulator.checker;

import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.cluster.DerivedViews;
import dev.spillway.simulator.cluster.EventTimeView;
import dev.spillway.simulator.cluster.LongView;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.cluster.StreamViews;
import dev.spillway.simulator.workload.Batch;
import dev.spillway.simulator.workload.Batch.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Checks that the rows and receipt of each window equal those computed from the acknowledgements,
 * and each malformed event is a dead letter. Only a view with a UDF omits events: exactly the
 * events that are its own dead letters.
 */
final class ExactResults implements Checker {
  private static final Pattern VIEW_DEAD_LETTER =
      Pattern.compile("\"view\":\"(\\w+)\".*amount\\W+(\\d+)");

  private static final Comparator<CommittedBatch> POSITION_ORDER =
      Comparator.comparingInt((CommittedBatch committed) -> committed.batch.request().partition())
          .thenComparingLong(CommittedBatch::baseOffset);

  private final Set<Integer> acknowledgedIds = new HashSet<>();
  private final Schema schema;
  private final CurrentRows prices;
  private final TreeMap<Long, List<CommittedBatch>> batchesByArrival = new TreeMap<>();
  private final Map<PublishedWindows, Map<Integer, List<String>>> rowsByWindow =
      new LinkedHashMap<>();

  private record CommittedBatch(Batch batch, long baseOffset) {}

  ExactResults(Schema schema, CurrentRows prices) {
    this.prices = prices;
    this.schema = schema;
  }

  @Override
  public void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {
    if (answer.isAcknowledged() && acknowledgedIds.add(batch.id())) {
      batchesByArrival
          .computeIfAbsent(answer.arrivalMillis(), _ -> new ArrayList<>())
          .add(new CommittedBatch(batch, answer.baseOffset()));
    }
  }

  @Override
  public void onRowsRead(PublishedWindows window, int partition, List<String> rows) {
    if (EventTimeView.find(window.outputName()).isEmpty()) {
      rowsByWindow.computeIfAbsent(window, _ -> new TreeMap<>()).put(partition, rows);
    }
  }

  @Override
  public void checkAtEnd() {
    long deadLetterCount = 0;
    Set<Map.Entry<String, Long>> failures = listFailures();
    for (var entry : rowsByWindow.entrySet()) {
      PublishedWindows window = entry.getKey();
      List<String> rows =
          entry.getValue().values().stream().flatMap(List::stream).sorted().toList();
      List<Event> events =
          listEvents(
              schema.getTableId(window),
              window.getWindowStart(window.startMillis()),
              window.getEndMillis());
      if (OutputId.isDeadLetters(window.outputId())) {
        long rowCount = rows.stream().filter(VIEW_DEAD_LETTER.asPredicate().negate()).count();
        checkEqual(window, "dead letter rows", rowCount, countMalformed(events));
        deadLetterCount += rowCount;
      } else if (DerivedViews.contains(window.outputName())) {
        checkDerivedWindow(window, rows, entry.getValue().size() == window.parts().size());
      } else {
        Predicate<Event> isCounted =
            event ->
                !Schema.hasFunction(window.outputName())
                    || !failures.contains(Map.entry(window.outputName(), event.amount()));
        List<Event> counted = events.stream().filter(isCounted).toList();
        if (StreamViews.contains(window.outputName())) {
          entry
              .getValue()
              .forEach(
                  (partition, partitionRows) ->
                      checkOrder(window, partition, partitionRows, isCounted));
        }
        List<String> expectedRows =
            computeExpectedRows(window, selectPublishedGroups(window, counted, isCounted));
        checkEqual(window, "row count", window.getRowCount(), (long) expectedRows.size());
        if (entry.getValue().size() < window.parts().size()
            && (isDropped(window) || isAfterInput(window))) {
          expectedRows = expectedRows.stream().filter(rows::contains).toList();
        }
        checkEqual(window, "rows", rows, expectedRows);
        checkEqual(window, "acknowledged count", window.acknowledgedCount(), (long) events.size());
        checkEqual(
            window,
            "dead letter count",
            window.deadLetterCount(),
            countMalformed(events) + events.size() - counted.size());
      }
    }
    long expectedCount = countMalformed(listEvents(Schema.TABLE_ID, 0, Long.MAX_VALUE));
    if (deadLetterCount != expectedCount) {
      throw new InvariantViolation(
          ExactResults.class,
          "%d dead letters were published, expected %d",
          deadLetterCount,
          expectedCount);
    }
  }

  /** Returns the {@code events} of the groups with a row. An updating view omits unchanged ones. */
  private List<Event> selectPublishedGroups(
      PublishedWindows window, List<Event> events, Predicate<Event> isCounted) {
    return LongView.find(window.outputName())
        .filter(LongView::isUpdating)
        .map(
            view ->
                view.selectChangedGroups(
                    events,
                    listEvents(Schema.TABLE_ID, window.startMillis(), window.getEndMillis())
                        .stream()
                        .filter(isCounted)
                        .toList()))
        .orElse(events);
  }

  private void checkDerivedWindow(PublishedWindows window, List<String> rows, boolean hasAllParts) {
    long startMillis = window.getWindowStart(window.startMillis());
    long endMillis = window.startMillis() + window.windowMillis();
    checkEqual(
        window,
        "valid bounds",
        DerivedViews.hasValidBounds(window.outputName(), startMillis, endMillis),
        true);
    DerivedViews.Expectation expected =
        DerivedViews.computeWindow(
            window.outputName(),
            startMillis,
            window.getEndMillis(),
            (table, fromMillis, toMillis) ->
                listEvents(
                    schema.getCatalog().findTable(table).orElseThrow().id(), fromMillis, toMillis));
    checkEqual(window, "row count", window.getRowCount(), (long) expected.rows().size());
    checkEqual(
        window,
        "rows",
        rows,
        hasAllParts || !isAfterInput(window)
            ? expected.rows()
            : expected.rows().stream().filter(rows::contains).toList());
    checkEqual(
        window, "acknowledged count", window.acknowledgedCount(), expected.acknowledgedCount());
    checkEqual(window, "dead letter count", window.deadLetterCount(), expected.deadLetterCount());
  }

  /** A partition of a materialized view has the rows of some partitions of its table, in order. */
  private void checkOrder(
      PublishedWindows window, int partition, List<String> rows, Predicate<Event> isCounted) {
    List<Event> events =
        streamBatches(schema.getTableId(window), window.startMillis(), window.getEndMillis())
            .filter(batch -> batch.request().partition() % window.parts().size() == partition)
            .flatMap(batch -> batch.events().stream())
            .filter(isCounted)
            .toList();
    checkEqual(
        window,
        "rows in partition " + partition,
        rows,
        StreamViews.computeRows(window.outputName(), events));
  }

  private List<String> computeExpectedRows(PublishedWindows window, List<Event> events) {
    String name = window.outputName();
    if (name.startsWith(Schema.SURCHARGED_PREFIX)) {
      return Schema.computeExpectedRows(name, listSurchargedEvents(window));
    }
    IntFunction<Optional<Long>> findPrice =
        product -> prices.findJoinedAmount(product, window.getEndMillis());
    List<String> rows =
        Schema.computeExpectedRows(
            name,
            name.startsWith(Schema.LISTED_PREFIX)
                ? events.stream()
                    .filter(event -> findPrice.apply(event.product()).isPresent())
                    .toList()
                : events);
    if (!name.startsWith(Schema.PRICED_PREFIX)) {
      return rows;
    }
    // Each row starts with its product.
    return rows.stream()
        .map(
            row ->
                row.replace(
                    "}",
                    ",\"price\":"
                        + findPrice.apply(Integer.parseInt(row.split("[:,]", -1)[1])).orElse(null)
                        + "}"))
        .toList();
  }

  /** Each event joins the prices of its own second, as a window that ends with that does. */
  private List<Event> listSurchargedEvents(PublishedWindows window) {
    boolean isInner = window.outputName().startsWith(Schema.SURCHARGED_LISTED_PREFIX);
    long startMillis = window.getWindowStart(window.startMillis());
    List<Event> surcharged = new ArrayList<>();
    for (long millis : batchesByArrival.subMap(startMillis, window.getEndMillis()).keySet()) {
      for (Event event : listEvents(Schema.TABLE_ID, millis, millis + 1)) {
        Optional<Long> price = prices.findJoinedAmount(event.product(), millis + 1);
        if (price.isPresent() || !isInner) {
          surcharged.add(
              new Event(event.product(), event.amount() + price.orElse(0L), event.isMalformed()));
        }
      }
    }
    return surcharged;
  }

  /** Returns the view and the event's amount of each dead letter that names a view. */
  private Set<Map.Entry<String, Long>> listFailures() {
    Set<Map.Entry<String, Long>> failures = new HashSet<>();
    for (var entry : rowsByWindow.entrySet()) {
      for (String row :
          OutputId.isDeadLetters(entry.getKey().outputId())
              ? entry.getValue().getOrDefault(0, List.of())
              : List.<String>of()) {
        Matcher match = VIEW_DEAD_LETTER.matcher(row);
        if (match.find()
            && !failures.add(Map.entry(match.group(1), Long.parseLong(match.group(2))))) {
          throw new InvariantViolation(
              ExactResults.class, "dead letter %s was published twice", row);
        }
      }
    }
    return failures;
  }

  /** A view can be dropped while a subscriber has read only some partitions of a window. */
  private boolean isDropped(PublishedWindows window) {
    return schema.getCatalog().findView(window.outputId()).isEmpty();
  }

  /** Long windows have rows after the last event, and a run can end while one is being read. */
  private boolean isAfterInput(PublishedWindows window) {
    return batchesByArrival.ceilingKey(window.startMillis()) == null;
  }

  /** Returns the events in the order of their arrival time, partition and offset. */
  private List<Event> listEvents(int tableId, long startMillis, long endMillis) {
    return streamBatches(tableId, startMillis, endMillis)
        .flatMap(batch -> batch.events().stream())
        .toList();
  }

  private Stream<Batch> streamBatches(int tableId, long startMillis, long endMillis) {
    return batchesByArrival.subMap(startMillis, endMillis).values().stream()
        .flatMap(batches -> batches.stream().sorted(POSITION_ORDER))
        .map(CommittedBatch::batch)
        .filter(batch -> batch.getTableId() == tableId);
  }

  private static long countMalformed(List<Event> events) {
    return events.stream().filter(Event::isMalformed).count();
  }

  private static void checkEqual(
      PublishedWindows window, String subject, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new InvariantViolation(
          ExactResults.class,
          "window %d of %s has %s %s, expected %s",
          window.startMillis(),
          window.outputName(),
          subject,
          actual,
          expected);
    }
  }
}
