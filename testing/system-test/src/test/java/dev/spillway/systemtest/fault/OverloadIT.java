package dev.spillway.systemtest.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.systemtest.UdfJar;
import dev.spillway.testkit.report.LoadReport;
import dev.spillway.testkit.workload.Workload;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** More input than the cluster can process or hold. Each node has a heap of 384 MiB. */
class OverloadIT {
  private static final int NODE_COUNT = 3;
  private static final int MAX_DELAY_MILLIS = 3_000;

  private static final String DELAY_CAUSE = "the limit of " + MAX_DELAY_MILLIS + " ms";

  /** Each node has one resident executor, and there are no workers. This is an upper bound. */
  private static final int CAPACITY = (int) (NODE_COUNT * 1e9 / SlowFunction.CALL_NANOS);

  private static final String SLOW_VIEW =
      """
      CREATE FUNCTION look_up_viewer
      AS 'dev.spillway.systemtest.fault.SlowFunction.lookUpViewer';
      CREATE VIEW known_viewers AS SELECT window_start, COUNT(*) AS event_count
      FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(arrival_time), INTERVAL '1' SECOND))
      WHERE look_up_viewer(viewer_id) GROUP BY window_start, window_end;
      """;

  @TempDir Path directory;

  @Test
  void twiceTheCapacityIsRefusedExplicitlyAndAnotherTableIsNot() throws Exception {
    try (FaultRun run = new FaultRun(directory, NODE_COUNT);
        ProbeTable probes = new ProbeTable(run, 1)) {
      run.addSql(SLOW_VIEW);
      run.getCluster().setSetting("sql.udf-jars", UdfJar.write(directory, SlowFunction.class));
      run.getCluster().setSetting("limits.max-delay-ms", MAX_DELAY_MILLIS);
      run.startSeeds();
      run.startLoad(FaultRun.createSpec(Workload.COUNTS, 2 * CAPACITY));

      JsonNode tables =
          run.getCluster()
              .awaitStatus(status -> status.path("tables").toString().contains(DELAY_CAUSE))
              .path("tables");
      assertThat(tables.valueStream().filter(table -> table.hasNonNull("refusal_reason")))
          .map(table -> table.path("name").asText())
          .containsExactly("events");
      for (String phase : List.of("the first refusals", "lasting overload")) {
        for (int count = 0; count < 30; count++) {
          HttpResponse<String> response = probes.sendRecords(count % NODE_COUNT, 1, 0);
          assertThat(response.statusCode()).as(response.body()).isNotEqualTo(429);
          assertThat(probes.sendKafkaRecord()).isEmpty();
        }
        run.awaitResults(phase);
      }
      run.awaitValue(
          "the refusal in the metrics",
          () -> run.getCluster().send(run.getCluster().createRequest(0, "/metrics")).body(),
          text -> text.contains("table_refusing{cause=\"backlog\",table=\"events\"} 1"));

      LoadReport report = run.assertExact();
      assertThat(report.retryCount()).isPositive();
      probes.assertOnlyAcknowledgedAreCounted();
      printAcceptedRate(report);
    }
  }

  @Test
  void aSlowTablesProducersLearnTheCause() throws Exception {
    try (FaultRun run = new FaultRun(directory, NODE_COUNT);
        ProbeTable probes = new ProbeTable(run, 1)) {
      run.addSql(
          SLOW_VIEW
              .replace(
                  "TABLE events, DESCRIPTOR(arrival_time)", "TABLE probes, DESCRIPTOR(arrival)")
              .replace("(viewer_id)", "(CAST(CHAR_LENGTH(id) AS BIGINT))"));
      run.getCluster().setSetting("sql.udf-jars", UdfJar.write(directory, SlowFunction.class));
      run.getCluster().setSetting("limits.max-delay-ms", MAX_DELAY_MILLIS);
      run.start();

      assertRefused(probes, DELAY_CAUSE, 2 * CAPACITY, 0);

      probes.assertOnlyAcknowledgedAreCounted();
      run.assertExact();
    }
  }

  @Test
  void aWindowWithTooManyKeysIsRefusedUntilItEndsAndOneWithTooManyBytesIsSpilled()
      throws Exception {
    try (FaultRun run = new FaultRun(directory, NODE_COUNT);
        ProbeTable probes = new ProbeTable(run, 3)) {
      run.getCluster().setSetting("limits.max-keys-per-window", 2_000);
      run.getCluster().setSetting("limits.max-memory-bytes", "4 MiB");
      run.start();

      assertRefused(probes, "limit of 2000 keys", 2_500, 0);
      run.awaitResults("too many keys");
      run.awaitValue(
          "spilled state",
          () -> {
            probes.sendRecords(0, 100, 50_000);
            return run.getCluster().send(run.getCluster().createRequest(0, "/metrics")).body();
          },
          text ->
              text.lines()
                  .anyMatch(line -> line.matches("spillway_merge_spilled_bytes_total [1-9].*")));
      run.awaitResults("too many bytes");

      probes.assertOnlyAcknowledgedAreCounted();
      run.assertExact();
    }
  }

  /** Each attempt adds more keys, in case the window has ended since the previous one. */
  private static void assertRefused(
      ProbeTable probes, String cause, int recordCount, int idLength) {
    probes.awaitHttpRefusal(cause, () -> probes.sendRecords(0, recordCount, idLength));
    probes.awaitKafkaRefusal(
        cause,
        () -> {
          probes.sendRecords(0, recordCount, idLength);
          return probes.sendKafkaRecord();
        });
  }

  private static void printAcceptedRate(LoadReport report) {
    List<LoadReport.WindowFigures> windows = report.windows();
    LoadReport.WindowFigures last = windows.getLast();
    double busySeconds =
        report.cluster().counters().entrySet().stream()
            .filter(entry -> entry.getKey().startsWith("spillway_router_task_cpu_seconds_total"))
            .mapToDouble(Map.Entry::getValue)
            .sum();
    System.out.printf(
        "processed %.0f events/s of a capacity of %.0f; longest delay %.0f ms, limit %d ms%n",
        report.check().eventCount() / (last.endSeconds() + last.delayMillis() / 1e3),
        NODE_COUNT * report.check().eventCount() / busySeconds,
        windows.stream().mapToDouble(LoadReport.WindowFigures::delayMillis).max().orElseThrow(),
        MAX_DELAY_MILLIS);
  }
}
