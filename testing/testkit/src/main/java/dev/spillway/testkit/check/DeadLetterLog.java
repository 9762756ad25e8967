package dev.spillway.testkit.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.testkit.check.Violations.Kind;
import dev.spillway.testkit.workload.EventEncoder;
import dev.spillway.testkit.workload.View;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;

/** The received dead letters of the input table, identified by the event index in their bytes. */
final class DeadLetterLog extends TopicLog {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final NavigableMap<Long, List<Long>> indexesByWindow = new TreeMap<>();
  private final String tableName;

  DeadLetterLog(String tableName, Violations violations) {
    super("dead_letters", false, violations);
    this.tableName = tableName;
  }

  /** Tables advance independently, so only the input table's dead letters have an order. */
  @Override
  ParsedRow parseRow(byte[] value) throws IOException {
    JsonNode row = JSON.readTree(value);
    return (_, _) -> storeRow(row);
  }

  private long storeRow(JsonNode row) {
    long windowStart =
        View.getWindowStart(Instant.parse(row.required("arrival_time").asText()).toEpochMilli());
    if (!row.required("table").asText().equals(tableName)) {
      return UNORDERED;
    }
    Matcher id = EventEncoder.BAD_RECORD_ID.matcher(row.required("payload").asText());
    if (id.find()) {
      indexesByWindow
          .computeIfAbsent(windowStart, _ -> new ArrayList<>())
          .add(Long.parseLong(id.group(1)));
    } else {
      violations.add(Kind.DEAD_LETTER, "a valid event was dead-lettered: " + row);
    }
    return windowStart;
  }

  synchronized long countRows(long windowStart) {
    return indexesByWindow.getOrDefault(windowStart, List.of()).size();
  }

  /** Returns the windows from {@code firstStart} on that have dead letters not yet compared. */
  synchronized List<Long> getWindowStarts(long firstStart) {
    return List.copyOf(indexesByWindow.tailMap(firstStart, true).keySet());
  }

  /** Compares the dead letters received so far with the bad events, and discards them. */
  synchronized void compareWindow(long windowStart, List<Long> badEventIndexes) {
    Set<Long> missingIndexes = new HashSet<>(badEventIndexes);
    String window = describeWindow(windowStart);
    for (Long index : indexesByWindow.getOrDefault(windowStart, List.of())) {
      if (!missingIndexes.remove(index)) {
        violations.add(Kind.DEAD_LETTER, window + " has a repeated or unexpected event " + index);
      }
    }
    indexesByWindow.remove(windowStart);
    missingIndexes.forEach(index -> violations.add(Kind.DEAD_LETTER, window + " lacks " + index));
  }
}
