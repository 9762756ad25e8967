package dev.spillway.systemtest.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.ManualCluster;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients that send only garbage or stop reading. Each node has a heap of 384 MiB. */
class MisbehavingClientIT {
  private static final int REQUEST_COUNT = 8;
  private static final int RECORDS_PER_REQUEST = 250_000;
  private static final int STALLED_CONNECTION_COUNT = 100;

  @TempDir Path directory;

  /** A record of two bytes becomes a dead letter of 300, so the results exceed every heap. */
  @Test
  void garbageIsDeadLetteredAndStalledSubscribersHoldNobodyBack() throws Exception {
    try (FaultRun run = new FaultRun(directory, 3)) {
      run.addSql(
          """
          CREATE TABLE junk (id INT, arrival AS PROCTIME());
          CREATE VIEW junk_counts AS SELECT window_start, COUNT(id) AS id_count
          FROM TABLE(TUMBLE(TABLE junk, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
          GROUP BY window_start, window_end;
          """);
      run.start();

      for (int index = 0; index < REQUEST_COUNT; index++) {
        sendGarbage(run, index);
      }
      run.awaitResults("the garbage");
      assertAllDeadLettered(run);

      List<FetchConnection> connections = new ArrayList<>();
      try {
        stallSubscribers(run, connections);
        run.awaitResults("stalled subscribers");
        run.awaitResults("stalled subscribers, again");
        run.assertExact();
      } finally {
        for (FetchConnection connection : connections) {
          connection.close();
        }
      }
    }
  }

  private static void sendGarbage(FaultRun run, int requestIndex) {
    ManualCluster cluster = run.getCluster();
    String body = "x\n".repeat(RECORDS_PER_REQUEST) + "{\"id\":1}";
    run.awaitValue(
        "the acknowledgement of garbage",
        () ->
            cluster.send(
                cluster
                    .createRequest(requestIndex % 3, "/v1/tables/junk/events")
                    .header("Idempotency-Key", "request-" + requestIndex)
                    .POST(BodyPublishers.ofString(body))),
        response -> response.statusCode() == 200);
  }

  private static void assertAllDeadLettered(FaultRun run) {
    long garbageCount = (long) REQUEST_COUNT * RECORDS_PER_REQUEST;
    JsonNode page =
        run.awaitValue(
            "the windows of junk_counts",
            () -> run.getCluster().getAllWindows(0, "junk_counts"),
            current -> sumValues(current, "acknowledged_count") >= garbageCount + REQUEST_COUNT);
    assertThat(sumValues(page, "dead_letter_count")).isEqualTo(garbageCount);
    assertThat(sumValues(page, "id_count")).isEqualTo(REQUEST_COUNT);
  }

  private static long sumValues(JsonNode page, String name) {
    return page.findValues(name).stream().mapToLong(JsonNode::asLong).sum();
  }

  /** Asks each node for more than its heap, and reads none of it. */
  private static void stallSubscribers(FaultRun run, List<FetchConnection> connections)
      throws IOException {
    for (int nodeId : run.getRunningNodeIds()) {
      for (int index = 0; index < STALLED_CONNECTION_COUNT; index++) {
        FetchConnection connection = new FetchConnection(run.getCluster().getKafkaPort(nodeId));
        connections.add(connection);
        for (int requestIndex = 0; requestIndex < 4; requestIndex++) {
          connection.sendRequest(new TopicPartition("dead_letters", 0), 0);
        }
      }
    }
  }
}
