package dev.spillway.promisecheck.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.promisecheck.history.Entry;
import dev.spillway.promisecheck.history.Json;
import dev.spillway.promisecheck.history.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The rows of every topic up to the horizon, as the union of what any reader saw. Building it
 * checks that readers agree, and that the rows are in order.
 */
final class Topics {
  private static final String JOINS_TABLE = "sales";

  private final Report report;
  private final Map<TopicPartition, NavigableMap<Long, Entry.Row>> partitions = new HashMap<>();
  private final Map<TopicPartition, Long> horizonOffsets = new HashMap<>();
  private final Map<String, NavigableMap<Long, List<JsonNode>>> windowsByTopic = new HashMap<>();
  private final List<JsonNode> receipts = new ArrayList<>();
  private final Map<String, Integer> partitionsByKey = new HashMap<>();

  Topics(History history, Report report) {
    this.report = report;
    history.select(Entry.Fetch.class).forEach(this::addFetch);
    partitions.forEach(
        (partition, rows) -> addPartition(partition, rows, history.end.horizonMillis()));
  }

  /** Returns, per partition, the offset after its last row before the horizon. */
  Map<TopicPartition, Long> getHorizonOffsets() {
    return horizonOffsets;
  }

  /** Returns the rows of {@code topic} by the start of their window's last step. */
  NavigableMap<Long, List<JsonNode>> getWindows(String topic) {
    return windowsByTopic.computeIfAbsent(topic, _ -> new TreeMap<>());
  }

  /** Returns the offset of the first row at or after {@code timestamp}, or {@code NO_OFFSET}. */
  long findOffset(TopicPartition partition, long timestamp) {
    return partitions.getOrDefault(partition, new TreeMap<>()).values().stream()
        .filter(row -> row.timestamp() >= timestamp)
        .mapToLong(Entry.Row::offset)
        .findFirst()
        .orElse(Entry.NO_OFFSET);
  }

  /** Returns the receipts of {@code view} in offset order. */
  List<JsonNode> getReceipts(View view) {
    return receipts.stream()
        .filter(row -> row.path("view").asText().equals(view.getTopic()))
        .toList();
  }

  /**
   * Returns whether the oracle in campaign/joins checks {@code deadLetter}, instead of this one.
   */
  static boolean isOfJoinsWorkload(Entry.Row deadLetter) {
    return Json.parse(deadLetter.json()).path("table").asText().equals(JOINS_TABLE);
  }

  private void addFetch(Entry.Fetch fetch) {
    var partition = new TopicPartition(fetch.topic(), fetch.partition());
    NavigableMap<Long, Entry.Row> rows =
        partitions.computeIfAbsent(partition, _ -> new TreeMap<>());
    for (Entry.Row row : fetch.rows()) {
      Entry.Row first = rows.putIfAbsent(row.offset(), row);
      if (first != null && !first.equals(row)) {
        report.addViolation(
            Promise.STABLE_OFFSETS,
            partition + ": " + fetch.reader() + " read " + row + " after " + first);
      }
    }
    report.addCount("rows read over Kafka", fetch.rows().size());
  }

  private void addPartition(
      TopicPartition partition, NavigableMap<Long, Entry.Row> rows, long horizonMillis) {
    View view = findView(partition.topic());
    long previousStart = Long.MIN_VALUE;
    for (Entry.Row row : rows.values()) {
      if (partition.topic().equals(View.DEAD_LETTERS) && isOfJoinsWorkload(row)) {
        continue;
      }
      JsonNode json = Json.parse(row.json());
      boolean isReceipt = partition.topic().equals(View.RECEIPTS);
      View windowView = isReceipt ? findView(json.path("view").asText()) : view;
      long stepStart =
          windowView == null
              ? Json.getMillis(json, "window_start")
              : windowView.readStepStart(json);
      // The receipts of views with different steps interleave.
      if (stepStart < previousStart && !isReceipt) {
        report.addViolation(
            Promise.WINDOW_ORDER, partition + ": " + row + " follows window " + previousStart);
      }
      previousStart = stepStart;
      if (view != null) {
        checkViewRow(view, partition, row, json);
      }
      // The recorder waits only for its own views, so others can publish after its last read.
      boolean isOtherReceipt = isReceipt && windowView == null;
      if (stepStart < horizonMillis && !isOtherReceipt) {
        horizonOffsets.put(partition, row.offset() + 1);
        getWindows(partition.topic()).computeIfAbsent(stepStart, _ -> new ArrayList<>()).add(json);
        if (isReceipt) {
          receipts.add(json);
        }
      }
    }
    report.addCount("distinct rows", rows.size());
  }

  private void checkViewRow(View view, TopicPartition partition, Entry.Row row, JsonNode json) {
    long stepStart = view.readStepStart(json);
    if (stepStart != view.getStepStart(stepStart)
        || Json.getMillis(json, "window_start") != view.getWindowStart(stepStart)
        || row.timestamp() != Json.getMillis(json, "window_end") - 1) {
      report.addViolation(
          Promise.WINDOW_ORDER, partition + ": wrong window bounds or timestamp in " + row);
    }
    Integer first =
        partitionsByKey.putIfAbsent(
            view + "/" + json.path(view.getKeyColumn()), partition.partition());
    if (first != null && first != partition.partition()) {
      report.addViolation(
          Promise.WINDOW_ORDER,
          partition + ": the key of " + row + " is also in partition " + first);
    }
  }

  private static @Nullable View findView(String topic) {
    for (View view : View.values()) {
      if (view.getTopic().equals(topic)) {
        return view;
      }
    }
    return null;
  }
}
