package dev.spillway.server.http.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.server.http.protocol.Json;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares the indexed selection with a scan that parses each row. */
class RowSelectorTest {
  /** "Aa" and "BB" have the same hash. */
  private static final List<String> VALUES =
      List.of(
          "0",
          "-0",
          "7",
          "7.0",
          "7.00",
          "70",
          "7E1",
          "-7",
          "1.5",
          "1.50",
          "null",
          "true",
          "false",
          "999999999999999999",
          "1000000000000000000",
          "1E18",
          "-9223372036854775808",
          "18446744073709551623",
          "\"7\"",
          "\"\"",
          "\"null\"",
          "\"Aa\"",
          "\"BB\"",
          "\"\\u0041a\"",
          "\"é\"",
          "\"\\u00e9\"",
          "\"\\\",\\\"k\\\":7\"",
          "\"_error\"");

  private final Random random = new Random(1);

  @Test
  void selectsTheRowsThatAScanSelects() {
    for (int round = 0; round < 60; round++) {
      List<String> texts = IntStream.range(0, 300).mapToObj(_ -> createRow()).toList();
      RowSet rows =
          RowSet.copyOf(
              texts.stream().map(text -> ByteBuffer.wrap(text.getBytes(UTF_8))).toList(), 0, 0);
      List<JsonNode> trees = texts.stream().map(Json::decode).toList();
      for (int queryIndex = 0; queryIndex < 30; queryIndex++) {
        RowQuery query =
            new RowQuery(
                createConditions(),
                random.nextBoolean() ? null : createConditions(),
                null,
                false,
                false,
                Integer.MAX_VALUE);
        int[] expected =
            IntStream.range(0, texts.size())
                .filter(row -> isMatch(query, rows, row, trees.get(row)))
                .toArray();
        RowSelector selector = new RowSelector(query);
        assertThat(selector.findMatches(rows)).as("%s", query).isEqualTo(expected);
        assertThat(selector.findMatches(rows, 20)).isIn(null, expected);
      }
    }
  }

  private static boolean isMatch(RowQuery query, RowSet rows, int row, JsonNode tree) {
    boolean isError = tree.has("_error");
    for (var filter : query.filters().entrySet()) {
      ColumnValue value = rows.readKey(row, filter.getKey());
      if (!filter.getValue().contains(value) && !(isError && value.equals(ColumnValue.NULL))) {
        return false;
      }
    }
    return query.scope() == null
        || query.scope().entrySet().stream()
            .allMatch(
                claim ->
                    claim.getValue().contains(rows.readKey(row, claim.getKey()))
                        && !tree.has("_omitted_group_count")
                        && (isError ? tree.hasNonNull(claim.getKey()) : tree.has(claim.getKey())));
  }

  private String createRow() {
    StringJoiner row = new StringJoiner(",", "{", "}");
    row.add(random.nextInt(10) == 0 ? "\"w\":{\"k\":7,\"_error\":1}" : "\"w\":\"2030\"");
    for (String column : List.of("k", "j")) {
      if (random.nextInt(10) > 0) {
        row.add("\"" + column + "\":" + pickValue());
      }
    }
    if (random.nextInt(5) == 0) {
      row.add(
          random.nextBoolean()
              ? "\"_error\":\"x\""
              : "\"_error\":\"x\",\"_omitted_group_count\":2");
    }
    return row.toString();
  }

  private Map<String, Set<ColumnValue>> createConditions() {
    Map<String, Set<ColumnValue>> conditions = new HashMap<>();
    for (String column : List.of("k", "j")) {
      List<ColumnValue> values = new ArrayList<>();
      for (int count = random.nextInt(-3, 6); count > 0; count--) {
        values.add(ColumnValue.parseJson(column, pickValue()));
        conditions.put(column, Set.copyOf(values));
      }
    }
    return conditions;
  }

  private String pickValue() {
    return VALUES.get(random.nextInt(VALUES.size()));
  }
}
