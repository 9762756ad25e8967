package dev.spillway.promisecheck;

import static dev.spillway.promisecheck.history.Workload.EVENTS_PER_REQUEST;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.Entry.ReaderKind;
import dev.spillway.promisecheck.history.View;
import dev.spillway.promisecheck.history.Workload;
import dev.spillway.promisecheck.history.Workload.Event;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The history of a correct cluster. Requests 0 (HTTP, with a truncated event) and 1 (Kafka, with a
 * wrong type) are acknowledged, 2 is refused, and 3 (HTTP) has an unknown outcome but is counted.
 * They leave the {@code HOP} before the horizon, and one viewer sees a product in two of its steps.
 */
final class SampleHistory {
  static final long START = 1_800_000_000_000L;
  static final long HORIZON = START + 12_000;
  static final Map<Long, Long> ARRIVALS =
      Map.of(0L, START + 100, 1L, START + 1100, 3L, START + 1700);
  static final Workload WORKLOAD =
      LongStream.iterate(0, seed -> seed + 1)
          .mapToObj(Workload::new)
          .filter(workload -> workload.createEvent(0, 5).isTruncated())
          .filter(workload -> workload.createEvent(1, 7).hasWrongType())
          .filter(workload -> countBadEvents(workload) == 2)
          .filter(SampleHistory::hasReturningViewer)
          .findFirst()
          .orElseThrow();

  private static final List<ReaderKind> HTTP_READER_KINDS =
      List.of(ReaderKind.STREAM, ReaderKind.RANGE);

  private final List<Entry> entries = new ArrayList<>();
  private final Map<String, List<Entry.Row>> topics = new TreeMap<>();

  static List<Entry> createEntries() {
    var sample = new SampleHistory();
    sample.addRequests();
    for (View view : View.values()) {
      HTTP_READER_KINDS.forEach(
          kind -> sample.entries.add(new Entry.Reader(kind + "-" + view, kind)));
      for (long start = START; start < HORIZON; start += view.getStepMillis()) {
        sample.addWindow(view, start);
      }
    }
    listEvents(START, HORIZON).stream().filter(Event::isBad).forEach(sample::addDeadLetter);
    for (ReaderKind kind : List.of(ReaderKind.ASSIGNED, ReaderKind.GROUP, ReaderKind.REREAD)) {
      sample.entries.add(new Entry.Reader(kind.name(), kind));
      sample.topics.forEach(
          (topic, rows) ->
              sample.entries.add(new Entry.Fetch(kind.name(), topic, 0, rows, HORIZON)));
    }
    sample.entries.add(new Entry.OffsetLookup("ranked_products", 0, START + 1000, 10));
    sample.entries.add(new Entry.OffsetLookup("ranked_products", 0, HORIZON, Entry.NO_OFFSET));
    sample.entries.add(new Entry.End(HORIZON, HORIZON));
    return sample.entries;
  }

  static Entry.Acknowledgement createAcknowledgement(long requestId, long arrivalMillis) {
    return new Entry.Acknowledgement(
        requestId, 0, EVENTS_PER_REQUEST, 0, requestId * EVENTS_PER_REQUEST, arrivalMillis, START);
  }

  private static long countBadEvents(Workload workload) {
    return ARRIVALS.keySet().stream()
        .flatMap(requestId -> streamEvents(workload, requestId))
        .filter(Event::isBad)
        .count();
  }

  private static boolean hasReturningViewer(Workload workload) {
    return streamEvents(workload, 3)
        .anyMatch(
            later ->
                streamEvents(workload, 1)
                    .anyMatch(
                        earlier ->
                            earlier.productId() == later.productId()
                                && earlier.viewerId() == later.viewerId()));
  }

  private static Stream<Event> streamEvents(Workload workload, long requestId) {
    return IntStream.range(0, EVENTS_PER_REQUEST)
        .mapToObj(index -> workload.createEvent(requestId, index));
  }

  private void addRequests() {
    entries.addAll(
        List.of(
            new Entry.Start(Entry.FORMAT_VERSION, WORKLOAD.seed(), START),
            new Entry.Request(0, "http", START),
            new Entry.Failure(0, true, "429", START),
            createAcknowledgement(0, ARRIVALS.get(0L)),
            new Entry.Failure(0, true, "429 of a concurrent attempt", START),
            new Entry.Request(1, "kafka", START),
            createAcknowledgement(1, ARRIVALS.get(1L)),
            new Entry.Request(2, "http", START),
            new Entry.Failure(2, true, "429", START),
            new Entry.Abandonment(2),
            new Entry.Request(3, "http", START),
            new Entry.Failure(3, false, "503", START),
            new Entry.Failure(3, true, "429", START),
            new Entry.Abandonment(3)));
  }

  private void addWindow(View view, long stepStart) {
    long end = stepStart + view.getStepMillis();
    long start =
        switch (view) {
          case RECENT_VIEWERS -> end - 9000;
          case CUMULATIVE_VIEWERS -> START;
          default -> stepStart;
        };
    List<Event> events = listEvents(start, end);
    List<Event> goodEvents = events.stream().filter(event -> !event.isDeadLetterOf(view)).toList();
    String bounds =
        "{\"window_start\":\"%s\",\"window_end\":\"%s\","
            .formatted(Instant.ofEpochMilli(start), Instant.ofEpochMilli(end));
    List<String> rows =
        createRows(view, goodEvents).stream().map(members -> bounds + members + "}").toList();
    rows.forEach(row -> addRow(view.getTopic(), end - 1, row));
    String counts =
        bounds
            + "\"view\":\"%s\",\"acknowledged_count\":%d,\"dead_letter_count\":%d,\"row_count\":%d,"
                .formatted(
                    view.getTopic(), events.size(), events.size() - goodEvents.size(), rows.size());
    addRow(View.RECEIPTS, end - 1, counts + "\"processed_count\":" + goodEvents.size() + "}");
    for (ReaderKind kind : HTTP_READER_KINDS) {
      entries.add(
          new Entry.Window(kind + "-" + view, view, counts + "\"rows\":" + rows + "}", end));
    }
  }

  private static List<String> createRows(View view, List<Event> events) {
    if (events.isEmpty()) {
      return List.of();
    }
    List<List<Event>> products =
        events.stream()
            .collect(groupingBy(Event::productId, TreeMap::new, toList()))
            .values()
            .stream()
            .sorted(Comparator.comparingInt(group -> -group.size()))
            .toList();
    return switch (view) {
      case REQUEST_EVENTS ->
          List.of(
              "\"request_id\":%d,\"event_count\":%d,\"event_mask\":%d"
                  .formatted(
                      events.getFirst().requestId(),
                      events.size(),
                      events.stream().mapToLong(event -> 1L << event.index()).sum()));
      case PRODUCT_TOTALS ->
          products.stream()
              .map(
                  group ->
                      formatProduct(group)
                          + ",\"revenue\":"
                          + BigDecimal.valueOf(group.stream().mapToLong(Event::cents).sum(), 2))
              .toList();
      case RANKED_PRODUCTS ->
          IntStream.rangeClosed(1, 10)
              .mapToObj(rank -> formatProduct(products.get(rank - 1)) + ",\"row_num\":" + rank)
              .toList();
      case RECENT_VIEWERS, CUMULATIVE_VIEWERS ->
          products.stream()
              .map(
                  group ->
                      formatProduct(group)
                          + ",\"viewer_count\":"
                          + group.stream().map(Event::viewerId).distinct().count())
              .toList();
      case RISK_TOTALS ->
          List.of(
              "\"event_count\":%d,\"risk\":%d"
                  .formatted(events.size(), events.stream().mapToLong(Event::getRisk).sum()));
    };
  }

  private static String formatProduct(List<Event> group) {
    return "\"product_id\":" + group.getFirst().productId() + ",\"event_count\":" + group.size();
  }

  private void addDeadLetter(Event event) {
    Instant arrival = Instant.ofEpochMilli(ARRIVALS.get(event.requestId()));
    addRow(
        View.DEAD_LETTERS,
        START,
        "{\"view\":%s,\"window_start\":\"%s\",\"arrival_time\":\"%s\",\"partition\":0,\"offset\":%d,\"payload\":\"%s\"}"
            .formatted(
                event.isTruncated() ? "null" : "\"product_totals\"",
                Instant.ofEpochSecond(arrival.getEpochSecond()),
                arrival,
                event.requestId() * EVENTS_PER_REQUEST + event.index(),
                event.toJson().replace("\"", "\\\"")));
  }

  private void addRow(String topic, long timestamp, String json) {
    List<Entry.Row> rows = topics.computeIfAbsent(topic, _ -> new ArrayList<>());
    rows.add(new Entry.Row(rows.size(), timestamp, json));
  }

  private static List<Event> listEvents(long start, long end) {
    return ARRIVALS.keySet().stream()
        .sorted()
        .filter(requestId -> ARRIVALS.get(requestId) >= start && ARRIVALS.get(requestId) < end)
        .flatMap(requestId -> streamEvents(WORKLOAD, requestId))
        .toList();
  }
}
