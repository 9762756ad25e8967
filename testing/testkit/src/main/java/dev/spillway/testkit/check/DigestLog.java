package dev.spillway.testkit.check;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.testkit.check.Violations.Kind;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/**
 * The received rows of a view with any columns, each as a 64-bit digest of its values. They are
 * compared as a multiset. A column whose name starts with {@code window_} or ends with {@code
 * _time} is a timestamp.
 */
public final class DigestLog extends TopicLog {
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
  private static final int NO_ROW = -1;

  /**
   * A row that the view must publish.
   *
   * @param dueTime the time of its event or the end of its window, from which its delay counts
   */
  public record ExpectedRow(Instant dueTime, List<?> values) {}

  private final List<String> columnNames;
  private final int windowEndIndex;
  private final LongArrayList digests = new LongArrayList();
  private final LongArrayList receiptMicros = new LongArrayList();

  /** Empty if the view has no windows. */
  private final LongArrayList windowEnds = new LongArrayList();

  public DigestLog(
      String topic, List<String> columnNames, boolean allowsOffsetGaps, Violations violations) {
    super(topic, allowsOffsetGaps, violations);
    this.columnNames = columnNames;
    windowEndIndex = columnNames.indexOf("window_end");
  }

  @Override
  ParsedRow parseRow(byte[] value) throws IOException {
    JsonNode row = JSON.readTree(value);
    if (row.size() != columnNames.size()) {
      throw new IOException("expected the members " + columnNames);
    }
    List<Object> values = new ArrayList<>();
    columnNames.forEach(name -> values.add(parseValue(name, row.required(name))));
    long digest = computeDigest(values);
    return (_, receivedMicros) -> {
      digests.add(digest);
      receiptMicros.add(receivedMicros);
      if (windowEndIndex < 0) {
        return UNORDERED;
      }
      long windowEnd = ((Instant) values.get(windowEndIndex)).toEpochMilli();
      windowEnds.add(windowEnd);
      return windowEnd;
    };
  }

  private static Object parseValue(String name, JsonNode value) {
    if (name.startsWith("window_") || name.endsWith("_time")) {
      // Flink writes window bounds without a zone.
      return Instant.parse(value.asText().endsWith("Z") ? value.asText() : value.asText() + "Z");
    }
    return value.isNumber() ? value.numberValue() : value.isTextual() ? value.asText() : value;
  }

  /** Equal numbers have equal digests, whatever their type and scale. */
  private static long computeDigest(List<?> values) {
    long digest = 0;
    for (Object value : values) {
      String text =
          switch (value) {
            case BigDecimal decimal -> decimal.stripTrailingZeros().toPlainString();
            case Instant time -> "@" + time.toEpochMilli();
            case String string -> '"' + string;
            default -> value.toString();
          };
      for (int index = 0; index < text.length(); index++) {
        digest = BitMixer.mix64(digest + text.charAt(index));
      }
      digest = BitMixer.mix64(~digest);
    }
    return digest;
  }

  /** Returns the number of received rows, without those of windows after {@code lastWindowEnd}. */
  public synchronized int countRows(long lastWindowEnd) {
    int count = 0;
    for (int index = 0; index < digests.size(); index++) {
      count += isIncluded(index, lastWindowEnd) ? 1 : 0;
    }
    return count;
  }

  private boolean isIncluded(int index, long lastWindowEnd) {
    return windowEndIndex < 0 || windowEnds.get(index) <= lastWindowEnd;
  }

  /**
   * Reports each missing or unexpected row up to {@code lastWindowEnd} as a violation.
   *
   * @param onMatch receives each other row, and the time of its receipt in microseconds
   */
  public synchronized void compareRows(
      Stream<ExpectedRow> expectedRows, long lastWindowEnd, ObjLongConsumer<ExpectedRow> onMatch) {
    // The unmatched rows of each digest form a list, in the order of their receipt.
    LongIntHashMap firstIndexes = new LongIntHashMap(digests.size());
    int[] nextIndexes = new int[digests.size()];
    for (int index = digests.size() - 1; index >= 0; index--) {
      if (isIncluded(index, lastWindowEnd)) {
        nextIndexes[index] = firstIndexes.getOrDefault(digests.get(index), NO_ROW);
        firstIndexes.put(digests.get(index), index);
      }
    }
    expectedRows.forEach(
        row -> {
          long digest = computeDigest(row.values());
          int index = firstIndexes.getOrDefault(digest, NO_ROW);
          if (index == NO_ROW) {
            violations.add(Kind.MISSING_ROW, getTopic() + " lacks " + row.values());
          } else {
            firstIndexes.put(digest, nextIndexes[index]);
            onMatch.accept(row, receiptMicros.get(index));
          }
        });
    for (var first : firstIndexes.values()) {
      for (int index = first.value; index != NO_ROW; index = nextIndexes[index]) {
        violations.add(
            Kind.UNEXPECTED_ROW,
            "row %d of %s, received at second %d, is wrong or repeated"
                .formatted(index, getTopic(), receiptMicros.get(index) / 1_000_000));
      }
    }
  }
}
