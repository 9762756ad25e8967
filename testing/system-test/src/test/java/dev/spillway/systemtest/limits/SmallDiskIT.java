package dev.spillway.systemtest.limits;

import static dev.spillway.systemtest.limits.MinimumHeapNode.JSON;
import static dev.spillway.systemtest.limits.MinimumHeapNode.assertRefusal;
import static dev.spillway.systemtest.limits.MinimumHeapNode.createRandomText;
import static dev.spillway.systemtest.limits.MinimumHeapNode.defineTable;
import static dev.spillway.systemtest.limits.MinimumHeapNode.getArrivalTime;
import static dev.spillway.systemtest.limits.MinimumHeapNode.joinTexts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.TestCluster;
import dev.spillway.systemtest.fault.SmallDisk;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** State that outgrows the heap and nearly fills the disk, and whose table must accept again. */
class SmallDiskIT {
  private static final long RESERVED_BYTES = 64 << 20;

  /** The temporary files leave one and a half reserves, and the log preallocates 16 MiB. */
  private static final long UNUSABLE_BYTES = RESERVED_BYTES * 3 / 2 + (16 << 20);

  @TempDir Path directory;
  private @Nullable SmallDisk disk;

  @AfterEach
  void unmountDisk() throws IOException {
    if (disk != null) {
      disk.close();
    }
  }

  @Test
  void keyedTableIsRewrittenOnADiskOfThreeTimesItsSize() throws Exception {
    int rowCount = 100_000;
    int requestSize = 1_000;
    int passCount = 3;
    try (MinimumHeapNode node = startNode(3L * rowCount * 1_050L)) {
      node.deployScript(
          "CREATE TABLE products (id INT, description STRING, PRIMARY KEY (id) NOT ENFORCED)");
      for (int start = 0; start < passCount * rowCount; start += requestSize) {
        int firstIndex = start;
        String rows =
            joinTexts(
                requestSize,
                "\n",
                index ->
                    "{\"id\":%d,\"description\":\"%s\"}"
                        .formatted(
                            (firstIndex + index) % rowCount,
                            createRandomText(firstIndex + index, 1_000)));
        assertThat(node.sendEvents("products", rows).statusCode()).isEqualTo(200);
        assertThat(readDescription(node, start % rowCount))
            .isEqualTo(createRandomText(start, 1_000));
        if (start == 2 * rowCount) {
          node.restart();
        }
      }

      for (int id = 0; id < rowCount; id += 97) {
        assertThat(readDescription(node, id))
            .isEqualTo(createRandomText((passCount - 1) * rowCount + id, 1_000));
      }
    }
  }

  @Test
  void slidingWindowIsRefusedWhileItsStateCanStillExpire() throws Exception {
    int keyCount = 4_000;
    int windowSeconds = 60;
    try (MinimumHeapNode node = startNode(200 << 20)) {
      node.deployScript(
          defineTable("visits", "url STRING")
              + """
              CREATE VIEW pages AS SELECT url, COUNT(*) AS visit_count
              FROM TABLE(HOP(TABLE visits, DESCRIPTOR(arrival), INTERVAL '1' SECOND, INTERVAL '%d' SECOND))
              GROUP BY window_start, window_end, url HAVING COUNT(*) > 1;
              """
                  .formatted(windowSeconds));
      List<Instant> arrivalTimes = new ArrayList<>();
      HttpResponse<String> response;
      int requestCount = 0;
      do {
        int firstIndex = arrivalTimes.size() * keyCount;
        String events =
            joinTexts(
                keyCount,
                "\n",
                index -> "{\"url\":\"" + createRandomText(firstIndex + index, 1_000) + "\"}");
        response =
            node.getCluster().send(node.createEventRequest("visits", events.getBytes(UTF_8)));
        if (response.statusCode() == 200) {
          arrivalTimes.add(getArrivalTime(response));
        }
        MinimumHeapNode.awaitTime(Instant.now().plusMillis(400));
      } while (!response.body().contains("running state") && ++requestCount < 150);
      assertRefusal(response, 429, "running state");

      node.restart();
      long lastSecond = arrivalTimes.getLast().getEpochSecond();
      JsonNode window = node.awaitWindow("pages", arrivalTimes.getLast());

      assertThat(window.required("acknowledged_count").asLong())
          .isEqualTo(
              keyCount
                  * arrivalTimes.stream()
                      .filter(time -> time.getEpochSecond() > lastSecond - windowSeconds)
                      .count());
      assertThat(
              node.awaitRows(
                  "pages", node.sendEvents("visits", "{\"url\":\"a\"}\n{\"url\":\"a\"}")))
          .map(JsonNode::toString)
          .containsExactly("{\"url\":\"a\",\"visit_count\":2}");
    }
  }

  private MinimumHeapNode startNode(long usableBytes) throws IOException {
    return MinimumHeapNode.startWithThirdOfHeap(
        directory,
        cluster -> {
          cluster.setSetting("log.reserved-disk-bytes", RESERVED_BYTES);
          disk = SmallDisk.mount(cluster.getDataDirectory(0), UNUSABLE_BYTES + usableBytes);
        });
  }

  private static String readDescription(MinimumHeapNode node, int id) throws IOException {
    TestCluster cluster = node.getCluster();
    HttpResponse<String> response =
        cluster.sendWithRetries(cluster.createRequest(0, "/v1/tables/products/rows?key.id=" + id));
    return JSON.readTree(response.body()).required("description").asText();
  }
}
