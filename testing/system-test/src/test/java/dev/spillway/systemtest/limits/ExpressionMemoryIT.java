package dev.spillway.systemtest.limits;

import static dev.spillway.systemtest.limits.MinimumHeapNode.assertRefusal;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineQuery;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineTable;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineView;
import static dev.spillway.systemtest.limits.MinimumHeapNode.joinTexts;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views within the limits whose compiled expressions could take far more memory than their SQL. */
class ExpressionMemoryIT {
  @TempDir private Path directory;
  private MinimumHeapNode node;

  @BeforeEach
  void startNode() throws IOException {
    node = new MinimumHeapNode(directory);
    node.deployScript(defineTable("input", "id INT, content STRING"));
  }

  @AfterEach
  void stopNode() throws IOException {
    node.close();
  }

  @Test
  void patternsAfterTheAggregateShareALimitedCache() throws IOException {
    String category = defineCase(200, index -> "^x" + index + "y");
    node.deployScript(
        defineView(
            "categories",
            defineQuery(
                "input", "LEFT(content, 8) AS prefix, " + category + " AS category", ", content")));
    IntFunction<String> event =
        id -> "{\"content\":\"x%dy%d%s\"}".formatted(id % 200, id, "z".repeat(400));

    List<JsonNode> rows =
        node.awaitRows("categories", node.sendEvents("input", joinTexts(12_000, "\n", event)));

    assertThat(rows)
        .hasSize(12_000)
        .allSatisfy(
            row ->
                assertThat(row.path("prefix").asText())
                    .startsWith("x" + row.path("category") + "y"));
  }

  @Test
  void patternsDoNotKeepACopyOfALongInput() throws IOException {
    String category = defineCase(200, index -> "^x" + index + "y");
    node.deployScript(
        defineView("categories", defineQuery("input", category + " AS answer", ", content")));

    assertThat(readAnswer("categories", "{\"content\":\"x199y" + "z".repeat(4_000_000) + "\"}"))
        .isEqualTo(199);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "members['k%d'] = 1",
        "ARRAY_CONTAINS(elements, 'k%d')",
        "JSON_VALUE(content, '$.k%d') = '1'"
      })
  void searchKeepsNoCopyOfEscapedText(String search) throws IOException {
    String condition = joinTexts(300, " OR ", search::formatted);
    node.deployScript(
        "ALTER TABLE input ADD members MAP<STRING, INT>; ALTER TABLE input ADD elements ARRAY<STRING>;"
            + defineView(
                "hits",
                defineQuery("input", "COUNT(*) FILTER (WHERE " + condition + ") AS answer", "")));
    IntFunction<String> text = index -> "\"\\n%01000d\"".formatted(index);
    String event =
        search.contains("elements")
            ? "{\"elements\":[%s,\"k299\"]}".formatted(joinTexts(4_000, ",", text))
            : "{\"%s\":{%s:0,\"k299\":1}}"
                .formatted(
                    search.contains("members") ? "members" : "content",
                    joinTexts(4_000, ":0,", text));

    assertThat(readAnswer("hits", event)).isOne();
  }

  @Test
  void longLiteralIsNotCopiedForEachOperatorAboveIt() throws IOException {
    for (int view = 0; view < 7; view++) {
      String sum =
          "CHAR_LENGTH(content || '%s')%s"
              .formatted(("" + view).repeat(900_000), " + id".repeat(180));
      node.deployScript(
          defineView("v" + view, defineQuery("input", "SUM(" + sum + ") AS answer", "")));
    }

    assertThat(readAnswer("v6", "{\"id\":1,\"content\":\"a\"}")).isEqualTo(900_181);
  }

  @Test
  void patternsThatExceedAnExecutorAreRefused() throws IOException {
    // Each letter that ignores case is a character class.
    String letters = joinTexts(2400, "", index -> Character.toString(0x4E00 + index));
    IntFunction<String> view =
        id ->
            defineView(
                "v" + id,
                defineQuery(
                    "input",
                    "SUM(%s) AS answer"
                        .formatted(defineCase(26, index -> "(?i)^" + id + "x" + index + letters)),
                    ""));
    node.deployScript(view.apply(1));

    assertRefusal(node.sendScript(view.apply(2)), 400, "may use 192 MiB");
    assertThat(readAnswer("v1", "{\"content\":\"1x25" + letters + "\"}")).isEqualTo(25);
  }

  /** Returns an expression for the index of the first pattern that matches {@code content}. */
  private static String defineCase(int patternCount, IntFunction<String> pattern) {
    IntFunction<String> branch =
        index -> "WHEN REGEXP(content, '%s') THEN %d".formatted(pattern.apply(index), index);
    return "CASE " + joinTexts(patternCount, " ", branch) + " END";
  }

  private int readAnswer(String view, String event) throws IOException {
    List<JsonNode> rows = node.awaitRows(view, node.sendEvents("input", event));
    assertThat(rows).hasSize(1);
    return rows.getFirst().required("answer").asInt();
  }
}
