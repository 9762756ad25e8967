package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.ClientProcess;
import dev.spillway.systemtest.LocalCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** HTTP ingest and event streams keep their promises while nodes fail. */
class HttpFailoverIT {
  @TempDir Path directory;

  @Test
  void retryOnAnotherNodeGetsTheFirstAcknowledgement() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).withSql(Orders.SQL).start()) {
      String events = Orders.formatEvent("a", 2) + Orders.formatEvent("b", 3);
      JsonNode first =
          Orders.JSON.readTree(
              Orders.sendEvents(cluster, 0, events, "Idempotency-Key", "k").body());
      cluster.getNode(0).kill();

      String sameEvents = events.replace("\n", "\r\n\r\n");
      // The retry of a stored batch must not get status 429.
      HttpResponse<String> response =
          await()
              .atMost(LocalCluster.TIMEOUT)
              .until(
                  () ->
                      cluster.send(
                          Orders.createRequest(cluster, 1, sameEvents, "Idempotency-Key", "k")),
                  retry -> retry.statusCode() != 503);
      JsonNode second = Orders.JSON.readTree(response.body());
      assertThat(second.path("duplicate").asBoolean()).as(response.body()).isTrue();
      assertThat(second.path("arrival_time")).isEqualTo(first.path("arrival_time"));
      assertThat(second.path("base_offset")).isEqualTo(first.path("base_offset"));

      String other = Orders.formatEvent("c", 1);
      assertThat(Orders.sendEvents(cluster, 2, other, "Idempotency-Key", "k").body())
          .contains("content_mismatch");
      assertThat(
              Orders.sendEvents(cluster, 2, other, "Producer-Id", "p", "Producer-Sequence", "1")
                  .body())
          .contains("sequence_gap");
      assertThat(Orders.awaitTotals(cluster, 2)).isEqualTo(Map.of("a", 2L, "b", 3L));
    }
  }

  @Test
  void streamResumesWithEveryAcknowledgedEventExactlyOnce() throws Exception {
    try (LocalCluster cluster = LocalCluster.builder(directory).withSql(Orders.SQL).start();
        ClientProcess tail = startTail(cluster)) {
      List<SequencedProducer> producers =
          IntStream.range(0, 12)
              .mapToObj(index -> new SequencedProducer(cluster, "item-" + index, index % 3))
              .toList();
      awaitProgress(producers, tail);
      // The subscriber starts on node 0, and moves to the next node at each failure.
      cluster.getNode(0).kill();
      awaitProgress(producers, tail);
      cluster.awaitReady();
      cluster.getNode(1).killAndWipe();
      awaitProgress(producers, tail);

      Map<String, Map<Instant, Long>> expected = new TreeMap<>();
      producers.forEach(producer -> expected.put(producer.getItem(), producer.stop()));
      cluster.awaitReady();
      List<JsonNode> published = Orders.awaitWindows(cluster, 1, "totals");
      await().atMost(LocalCluster.TIMEOUT).until(() -> tail.readLines().size() >= published.size());
      List<JsonNode> received = new ArrayList<>();
      for (String line : tail.readLines().subList(0, published.size())) {
        received.add(Orders.JSON.readTree(line));
      }
      assertThat(received).isEqualTo(published);
      assertThat(collectQuantities(received)).isEqualTo(expected);
    }
  }

  private ClientProcess startTail(LocalCluster cluster) throws IOException {
    String urls =
        cluster.getHttpUris().stream().map(Object::toString).collect(Collectors.joining(","));
    return ClientProcess.startSpillway(
        directory,
        Map.of("SPILLWAY_URL", urls),
        "tail",
        "totals",
        "--from",
        "earliest",
        "--whole-windows");
  }

  /** Waits until every producer and the subscriber have advanced. */
  private static void awaitProgress(List<SequencedProducer> producers, ClientProcess tail)
      throws IOException {
    for (SequencedProducer producer : producers) {
      int target = producer.getAcknowledgedCount() + 10;
      await().atMost(LocalCluster.TIMEOUT).until(() -> producer.getAcknowledgedCount() >= target);
    }
    int windowCount = tail.readLines().size() + 3;
    await().atMost(LocalCluster.TIMEOUT).until(() -> tail.readLines().size() >= windowCount);
  }

  private static Map<String, Map<Instant, Long>> collectQuantities(List<JsonNode> windows) {
    Map<String, Map<Instant, Long>> quantities = new TreeMap<>();
    for (JsonNode window : windows) {
      for (JsonNode row : window.path("rows")) {
        quantities
            .computeIfAbsent(row.path("item").asText(), _ -> new TreeMap<>())
            .merge(
                Orders.getTime(window, "window_start"), row.path("quantity").asLong(), Long::sum);
      }
    }
    return quantities;
  }
}
