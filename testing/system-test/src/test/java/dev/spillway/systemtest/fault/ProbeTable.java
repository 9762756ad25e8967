package dev.spillway.systemtest.fault;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.systemtest.ManualCluster;
import java.io.Closeable;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A second table, whose producers do not retry and so see each refusal. Its view must count the
 * acknowledged records and none of the refused ones.
 */
final class ProbeTable implements Closeable {
  @SuppressWarnings("InlineFormatString") // too long to read inside the call
  private static final String SCRIPT =
      """
      CREATE TABLE probes (id STRING, arrival AS PROCTIME())
      WITH ('delivery' = 'at-least-once');
      CREATE VIEW probe_counts AS SELECT window_start, id, COUNT(*) AS probe_count
      FROM TABLE(TUMBLE(TABLE probes, DESCRIPTOR(arrival), INTERVAL '%d' SECOND))
      GROUP BY window_start, window_end, id;
      """;

  private final FaultRun run;
  private final ManualCluster cluster;
  private final KafkaProducer<String, String> producer;
  private final Set<String> acknowledgedIds = new HashSet<>();

  /** The ids whose request failed without an outcome. They may be counted, but only once. */
  private final Set<String> uncertainIds = new HashSet<>();

  /** Call it before the nodes start. */
  ProbeTable(FaultRun run, int windowSeconds) throws IOException {
    this.run = run;
    cluster = run.getCluster();
    run.addSql(SCRIPT.formatted(windowSeconds));
    producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "retries",
                0,
                "enable.idempotence",
                false),
            new StringSerializer(),
            new StringSerializer());
  }

  /** Sends one HTTP request with a new id of at least {@code idLength} characters per record. */
  HttpResponse<String> sendRecords(int nodeId, int recordCount, int idLength) throws Exception {
    List<String> ids =
        Stream.generate(() -> UUID.randomUUID() + "x".repeat(idLength)).limit(recordCount).toList();
    String body = ids.stream().map(ProbeTable::formatRecord).collect(joining("\n"));
    uncertainIds.addAll(ids);
    HttpResponse<String> response =
        cluster.send(
            cluster
                .createRequest(nodeId, "/v1/tables/probes/events")
                .header("Idempotency-Key", UUID.randomUUID().toString())
                .POST(BodyPublishers.ofString(body)));
    if (response.statusCode() == 200) {
      acknowledgedIds.addAll(ids);
    } else if (response.statusCode() == 429) {
      ids.forEach(uncertainIds::remove);
    } else {
      assertThat(response.statusCode()).as(response.body()).isEqualTo(503);
    }
    return response;
  }

  /** Repeats {@code request} until it gets status 429 with {@code cause} in its message. */
  void awaitHttpRefusal(String cause, Callable<HttpResponse<String>> request) {
    HttpResponse<String> refusal =
        run.awaitValue(
            "an HTTP refusal that contains '" + cause + "'",
            request,
            response -> response.statusCode() == 429 && response.body().contains(cause));
    assertThat(refusal.headers().firstValue("Retry-After")).isPresent();
  }

  void awaitHttpRefusal(String cause) {
    awaitHttpRefusal(cause, () -> sendRecords(0, 1, 0));
  }

  /** Repeats {@code request} until it returns a refusal with {@code cause} in its message. */
  void awaitKafkaRefusal(String cause, Callable<Optional<String>> request) {
    run.awaitValue(
        "a Kafka refusal that contains '" + cause + "'",
        request,
        refusal -> refusal.orElse("").contains(cause));
  }

  void awaitKafkaRefusal(String cause) {
    awaitKafkaRefusal(cause, this::sendKafkaRecord);
  }

  /** Returns the message of the refusal, if any. */
  Optional<String> sendKafkaRecord() throws InterruptedException {
    String id = UUID.randomUUID().toString();
    try {
      producer.send(new ProducerRecord<>("probes", formatRecord(id))).get();
      acknowledgedIds.add(id);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof NotEnoughReplicasException refusal) {
        return Optional.of(refusal.getMessage());
      }
      uncertainIds.add(id);
    }
    return Optional.empty();
  }

  /** Waits until input is accepted again, and checks the view up to that input. */
  void assertOnlyAcknowledgedAreCounted() throws IOException {
    HttpResponse<String> last =
        run.awaitValue(
            "an acknowledgement", () -> sendRecords(0, 1, 0), reply -> reply.statusCode() == 200);
    Instant lastArrival =
        Instant.parse(new ObjectMapper().readTree(last.body()).path("arrival_time").asText());
    JsonNode page =
        run.awaitValue(
            "the last window of probe_counts",
            () -> cluster.getAllWindows(0, "probe_counts"),
            current -> Instant.parse(current.path("published_to").asText()).isAfter(lastArrival));

    List<String> countedIds = page.findValuesAsText("id");
    Set<String> unexpectedIds = new HashSet<>(countedIds);
    assertThat(countedIds.size()).as("rows, one per id").isEqualTo(unexpectedIds.size());
    assertThat(page.findValuesAsText("probe_count")).containsOnly("1");
    assertThat(unexpectedIds.containsAll(acknowledgedIds)).as("every acknowledged id").isTrue();
    unexpectedIds.removeAll(acknowledgedIds);
    unexpectedIds.removeAll(uncertainIds);
    assertThat(unexpectedIds).as("refused ids that are counted").isEmpty();
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }

  private static String formatRecord(String id) {
    return "{\"id\":\"" + id + "\"}";
  }
}
