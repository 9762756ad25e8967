package dev.spillway.systemtest.limits;

import static dev.spillway.systemtest.limits.MinimumHeapNode.assertRefusal;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineQuery;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineTable;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineView;
import static dev.spillway.systemtest.limits.MinimumHeapNode.getArrivalTime;
import static dev.spillway.systemtest.limits.MinimumHeapNode.joinTexts;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each limit of docs/sql.md: an exact result at the limit, and a refusal past it. */
class SqlLimitsIT {
  private static final String TABLE = defineTable("input", "id INT, content STRING");

  @TempDir private Path directory;
  private MinimumHeapNode node;
  private int viewCount;

  @BeforeEach
  void startNode() throws IOException {
    node = new MinimumHeapNode(directory);
  }

  @AfterEach
  void stopNode() throws IOException {
    node.close();
  }

  @Test
  void scriptAndStatementLength() throws IOException {
    assertRefusal(node.sendScript(TABLE + " ".repeat((1 << 20) - TABLE.length() + 1)), 413, "");
    node.deployScript(TABLE + " ".repeat((1 << 20) - TABLE.length()));

    IntFunction<String> query =
        count ->
            selectAnswer(
                "COUNT(*) FILTER (WHERE id IN (" + joinTexts(count, ",", i -> "" + i) + "))");
    assertInvalid(query.apply(10_000), "20000");
    assertThat(evaluateQuery(query.apply(9_970), "{\"id\":9969}\n{\"id\":9970}").asInt()).isOne();
  }

  @Test
  void thousandTablesOf200Columns() throws IOException {
    String columns = joinTexts(199, ",", index -> "c" + index + " INT");
    for (int part = 0; part < 9; part++) {
      String prefix = "t" + part + "_";
      node.deployScript(joinTexts(111, "\n", index -> defineTable(prefix + index, columns)));
    }
    node.deployScript(defineView("last", defineQuery("t8_110", "SUM(c198) AS answer", "")));
    assertRefusal(node.sendScript(TABLE), 400, "1000");

    node.restart();

    assertThat(readAnswer("t8_110", "last", "{\"c198\":7}").asInt()).isEqualTo(7);
  }

  @Test
  void thousandViewsOfOneTable() throws IOException {
    node.deployScript(
        TABLE
            + joinTexts(
                999,
                "\n",
                index -> defineView("v" + index, selectAnswer("SUM(id+" + index + ")"))));

    var acknowledgement = node.sendEvents("input", "{\"id\":1}\n".repeat(100));

    for (int index : List.of(0, 500, 998)) {
      assertThat(node.awaitRows("v" + index, acknowledgement))
          .map(row -> row.path("answer").asInt())
          .containsExactly(100 * (index + 1));
    }
  }

  @Test
  void columnCountAndTypeNesting() throws IOException {
    IntFunction<String> wideTable =
        count -> defineTable("wide", joinTexts(count - 1, ",", index -> "c" + index + " INT"));
    assertRefusal(node.sendScript(wideTable.apply(4097)), 400, "4096");
    node.deployScript(
        wideTable.apply(4096)
            + defineView("ends", defineQuery("wide", "SUM(c1 + c4094) AS answer", "")));
    String event = "{" + joinTexts(4095, ",", index -> "\"c" + index + "\":" + index) + "}\n";
    assertThat(readAnswer("wide", "ends", event.repeat(200)).asInt()).isEqualTo(200 * 4095);

    IntFunction<String> deepTable =
        depth -> defineTable("deep", "a " + "ROW<a ".repeat(depth) + "INT" + ">".repeat(depth));
    assertRefusal(node.sendScript(deepTable.apply(17)), 400, "16");
    node.deployScript(
        deepTable.apply(16)
            + defineView(
                "leaf", defineQuery("deep", "SUM(a" + ".a".repeat(16) + ") AS answer", "")));
    assertThat(readAnswer("deep", "leaf", "{\"a\":".repeat(17) + 7 + "}".repeat(17)).asInt())
        .isEqualTo(7);
  }

  @Test
  void queryAndExpressionNesting() throws IOException {
    node.deployScript(TABLE);
    IntFunction<String> nestedQuery =
        depth -> "SELECT * FROM (".repeat(depth) + selectAnswer("SUM(id)") + ")".repeat(depth);
    assertInvalid(nestedQuery.apply(65), "64");
    assertThat(evaluateQuery(nestedQuery.apply(60), "{\"id\":7}").asInt()).isEqualTo(7);

    IntFunction<String> chain = depth -> selectAnswer("SUM(id" + " + id".repeat(depth) + ")");
    assertInvalid(chain.apply(201), "200");
    assertThat(evaluateQuery(chain.apply(195), "{\"id\":2}").asInt()).isEqualTo(2 * 196);
  }

  /** Each level of subqueries doubles the expression. */
  @Test
  void expressionNodeCount() throws IOException {
    node.deployScript(TABLE);
    IntFunction<String> query =
        depth ->
            "SELECT window_start, SUM(id) AS answer FROM "
                + "(SELECT window_start, window_end, id + id AS id FROM ".repeat(depth)
                + "TABLE(TUMBLE(TABLE input, DESCRIPTOR(arrival), INTERVAL '1' SECOND))"
                + ")".repeat(depth)
                + " GROUP BY window_start, window_end";
    assertInvalid(query.apply(15), "50000");
    assertRefusal(
        node.sendScript(joinTexts(30, "\n", index -> defineView("many" + index, query.apply(13)))),
        400,
        "500000");
    assertThat(evaluateQuery(query.apply(13), "{\"id\":3}").asInt()).isEqualTo(3 << 13);
  }

  @Test
  void patternSize() throws IOException {
    node.deployScript(TABLE);
    String countMatches = "COUNT(*) FILTER (WHERE REGEXP(content, '%s'))";
    IntFunction<String> longPattern = length -> "[" + "a".repeat(length - 2) + "]";
    assertInvalid(selectAnswer(countMatches.formatted(longPattern.apply(4001))), "4000");
    assertThat(
            evaluateQuery(
                selectAnswer(countMatches.formatted(longPattern.apply(4000))), createEvent("a")))
        .hasToString("1");

    assertInvalid(selectAnswer(countMatches.formatted("a{1000}b{1000}c{600}")), "2500");
    IntFunction<String> manyPatterns =
        count ->
            selectAnswer(
                joinTexts(
                    count,
                    " + ",
                    i -> countMatches.formatted("a{1000}b{1000}c{" + (400 + i) + "}")));
    assertInvalid(manyPatterns.apply(42), "100000");
    String content = "a".repeat(1000) + "b".repeat(1000) + "c".repeat(409);
    assertThat(evaluateQuery(manyPatterns.apply(40), createEvent(content))).hasToString("10");
  }

  @Test
  void computedStringsOfOneRow() throws IOException {
    node.deployScript(TABLE);
    IntFunction<String> query =
        count ->
            selectAnswer(
                "SUM(GREATEST("
                    + joinTexts(
                        count, ",", i -> "CHAR_LENGTH(REPLACE(content, 'a', '%03d'))".formatted(i))
                    + "))");
    assertInvalid(query.apply(257), "256");
    assertThat(evaluateQuery(query.apply(255), createEvent("a".repeat(340_000))).asInt())
        .isEqualTo(1_020_000);
  }

  @Test
  void resultRowSize() throws IOException {
    IntFunction<String> query =
        count ->
            defineQuery(
                "input", joinTexts(count, ",", index -> "content AS c" + index), ",content");
    node.deployScript(TABLE + defineView("copies", query.apply(16)));
    String longContent = "x".repeat(7 << 20);
    assertThat(node.awaitRows("copies", node.sendEvents("input", createEvent(longContent))))
        .map(
            row ->
                row.path("c0").asText().equals(longContent)
                    && row.path("c15").isNull()
                    && row.path("_error").asText().contains("the row exceeds the limit"))
        .containsExactly(true);

    String content = "x".repeat(1 << 20);
    assertThat(node.awaitRows("copies", node.sendEvents("input", createEvent(content))))
        .map(
            row ->
                row.path("c0").asText().equals(content) && row.path("c15").equals(row.path("c0")))
        .containsExactly(true);
  }

  @Test
  void searchCost() throws IOException {
    node.deployScript(
        defineTable("input", "content STRING, needle STRING")
            + defineView("positions", selectAnswer("SUM(POSITION(needle IN content))")));
    IntFunction<String> event =
        length ->
            "{\"content\":\"%sb\",\"needle\":\"%sb\"}"
                .formatted("a".repeat(length - 1), "a".repeat(999));
    assertThat(readAnswer("input", "positions", event.apply(1_000_000)).asInt()).isEqualTo(999_001);

    JsonNode window =
        node.awaitWindow(
            "positions", getArrivalTime(node.sendEvents("input", event.apply(1_100_000))));
    assertThat(window.path("dead_letter_count").asInt()).isOne();
  }

  @Test
  void topRowCount() throws IOException {
    node.deployScript(TABLE);
    IntFunction<String> query =
        count ->
            "SELECT * FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end"
                + " ORDER BY id DESC) AS row_num FROM ("
                + defineQuery("input", "id", ",id")
                + ")) WHERE row_num <= "
                + count;
    assertInvalid(query.apply(100_001), "100000");
    node.deployScript(defineView("top", query.apply(100_000)));

    var acknowledgement =
        node.sendEvents("input", joinTexts(150_000, "\n", id -> "{\"id\":" + id + "}"));

    assertThat(
            node.awaitRows("top", acknowledgement).stream()
                .map(row -> row.path("id").asInt())
                .sorted()
                .toList())
        .isEqualTo(IntStream.range(50_000, 150_000).boxed().toList());
  }

  private static String selectAnswer(String aggregate) {
    return defineQuery("input", aggregate + " AS answer", "");
  }

  private static String createEvent(String content) {
    return "{\"content\":\"" + content + "\"}";
  }

  private void assertInvalid(String query, String limit) {
    assertRefusal(node.sendScript(defineView("refused", query)), 400, limit);
  }

  private JsonNode evaluateQuery(String query, String events) throws IOException {
    String view = "view" + viewCount++;
    node.deployScript(defineView(view, query));
    return readAnswer("input", view, events);
  }

  private JsonNode readAnswer(String table, String view, String events) throws IOException {
    List<JsonNode> rows = node.awaitRows(view, node.sendEvents(table, events));
    assertThat(rows).hasSize(1);
    return rows.getFirst().required("answer");
  }
}
