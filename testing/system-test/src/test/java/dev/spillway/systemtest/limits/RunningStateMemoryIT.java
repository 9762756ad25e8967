package dev.spillway.systemtest.limits;

import static dev.spillway.systemtest.limits.MinimumHeapNode.defineTable;
import static dev.spillway.systemtest.limits.MinimumHeapNode.joinTexts;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunningStateMemoryIT {
  /** With its header, such a string takes two regions of the collector. */
  private static final int VALUE_BYTES = 1 << 20;

  private static final int VALUES_PER_REQUEST = 4;
  private static final int REQUEST_COUNT = 40;

  @Test
  void stateAndRowsOfVeryLargeStringsFitTheSmallestHeap(@TempDir Path directory)
      throws IOException {
    try (MinimumHeapNode node = new MinimumHeapNode(directory)) {
      node.deployScript(
          defineTable("input", "id INT, content STRING")
              + """
              CREATE VIEW lengths AS SELECT id, CHAR_LENGTH(MAX(content)) AS char_count
              FROM TABLE(HOP(TABLE input, DESCRIPTOR(arrival), INTERVAL '2' SECOND, INTERVAL '1' HOUR))
              GROUP BY window_start, window_end, id;
              """);
      for (int index = 0; index < REQUEST_COUNT - 1; index++) {
        assertThat(sendValues(node, index).statusCode()).isEqualTo(200);
      }

      assertThat(node.awaitRows("lengths", sendValues(node, REQUEST_COUNT - 1)))
          .hasSize(REQUEST_COUNT * VALUES_PER_REQUEST)
          .allMatch(row -> row.path("char_count").asInt() == VALUE_BYTES);
    }
  }

  private static HttpResponse<String> sendValues(MinimumHeapNode node, int requestIndex) {
    String content = "x".repeat(VALUE_BYTES);
    int firstId = requestIndex * VALUES_PER_REQUEST;
    return node.sendEvents(
        "input",
        joinTexts(
            VALUES_PER_REQUEST,
            "\n",
            index -> "{\"id\":%d,\"content\":\"%s\"}".formatted(firstId + index, content)));
  }
}
