package dev.spillway.systemtest.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.systemtest.ManualCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that another program fills: into the reserve, and to the last byte. */
class FullDiskIT {
  private static final long DISK_BYTES = 128 << 20;
  private static final long RESERVED_BYTES = 64 << 20;

  /** The result of this many rows of {@link WideView} is larger than {@link #DISK_BYTES}. */
  private static final int LARGE_ROW_COUNT = 8_000;

  private static final String CAUSE = "disks are full";
  private static final String RESULT_CAUSE = "the results of wide wait for disk space";

  @SuppressWarnings("InlineFormatString") // too long to read inside the call
  private static final String LARGE_STATEMENT =
      """
      CREATE OR REPLACE VIEW long_definition AS SELECT window_start, COUNT(*) AS probe_count
      FROM TABLE(TUMBLE(TABLE probes, DESCRIPTOR(arrival), INTERVAL '1' SECOND))
      WHERE id <> '%s' GROUP BY window_start, window_end
      """;

  @TempDir Path directory;
  private final List<SmallDisk> disks = new ArrayList<>();

  @AfterEach
  void unmountDisks() throws IOException {
    for (SmallDisk disk : disks) {
      disk.close();
    }
  }

  @Test
  void oneFullDiskIsAvoided() throws Exception {
    try (FaultRun run = new FaultRun(directory, 3)) {
      mountDisksAndStart(run, DISK_BYTES);
      ResultHistory history = new ResultHistory(run);
      int nodeId = run.getLeaderId();

      disks.get(nodeId).fill(0);
      awaitDiskFull(run, nodeId, true);
      run.awaitResults("a full disk on the leader");
      history.assertSameOnEveryNode();

      run.killNodes(List.of(nodeId));
      run.startNodes(List.of(nodeId));
      run.awaitResults("a restart on a full disk");

      disks.get(nodeId).free();
      awaitDiskFull(run, nodeId, false);
      run.awaitRecovery("the release of the space");

      // The node must be a voter and a replica again, or the cluster would stop here.
      run.killNodes(run.getNodeIdsExcept(nodeId).subList(0, 1));
      run.awaitResults("SIGKILL of another node");
      history.assertSameOnEveryNode();
      run.assertExact();
    }
  }

  @Test
  void inputIsRefusedWhileEveryDiskIsFull() throws Exception {
    try (FaultRun run = new FaultRun(directory, 3);
        ProbeTable probes = new ProbeTable(run, 1)) {
      mountDisksAndStart(run, DISK_BYTES);
      ResultHistory history = new ResultHistory(run);

      fillDisks(RESERVED_BYTES / 4);
      probes.awaitHttpRefusal(CAUSE);
      probes.awaitKafkaRefusal(CAUSE);
      awaitAllInputPublished(run);
      history.assertSameOnEveryNode();
      freeDisks();
      run.awaitRecovery("the release of the reserve");

      // Input that is admitted before the nodes notice cannot be stored. The Raft files still have
      // preallocated space, so refusals can be sequenced until a large entry exhausts it.
      fillDisks(0);
      run.awaitValue(
          "an answer that names the full disks",
          () -> probes.sendRecords(0, 1, 0),
          response -> response.body().contains(CAUSE) || response.body().contains("disk is full"));
      run.awaitValue(
          "an error that names the disk, since Raft cannot write either",
          () -> {
            exhaustRaftFiles(run);
            return probes.sendRecords(0, 1, 0);
          },
          response -> response.statusCode() == 503 && response.body().contains("disk is full"));
      freeDisks();
      run.awaitRecovery("the release of completely full disks");

      probes.assertOnlyAcknowledgedAreCounted();
      history.assertSameOnEveryNode();
      run.assertExact();
    }
  }

  /** The ingesting node has space for the result, but a commit needs two copies. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResultThatFitsOnlyOneDiskWaitsAndRefusesOnlyItsTable(boolean isViewDropped)
      throws Exception {
    try (FaultRun run = new FaultRun(directory, 3);
        ProbeTable probes = new ProbeTable(run, 1)) {
      startWithTwoSmallDisks(run, 8 * DISK_BYTES);

      run.awaitValue(
          "an acknowledgement",
          () -> sendWideBatch(run, LARGE_ROW_COUNT, 200, 503),
          response -> response.statusCode() == 200);
      run.awaitValue(
          "a retriable refusal that names the view and the disk space",
          () -> sendWideBatch(run, 1, 200, 429, 503),
          response -> response.statusCode() == 429 && response.body().contains(RESULT_CAUSE));
      for (int count = 0; count < 10; count++) {
        HttpResponse<String> response = probes.sendRecords(count % 3, 1, 0);
        assertThat(response.statusCode()).as(response.body()).isNotEqualTo(429);
      }
      probes.assertOnlyAcknowledgedAreCounted();

      if (isViewDropped) {
        run.getCluster().executeSql(0, "DROP VIEW wide");
        run.awaitValue(
            "an acknowledgement",
            () -> sendWideBatch(run, 1, 200, 429, 503),
            response -> response.statusCode() == 200);
      } else {
        freeDisks();
        WideView.awaitReceipt(run, LARGE_ROW_COUNT);
      }
      run.assertExact();
    }
  }

  /**
   * The disks are above the reserve, and below what temporary files must leave free. About 50 MB of
   * state is accepted before the refusal. The freed disks must hold three times that above one and
   * a half reserves, which {@link #DISK_BYTES} does not.
   */
  @Test
  void stateThatFitsNeitherMemoryNorDiskIsRefused() throws Exception {
    try (FaultRun run = new FaultRun(directory, 3);
        ProbeTable probes = new ProbeTable(run, 3)) {
      run.getCluster().setSetting("limits.max-memory-bytes", "4 MiB");
      mountDisksAndStart(run, 8 * DISK_BYTES);
      fillDisks(RESERVED_BYTES * 23 / 16);

      probes.awaitHttpRefusal("memory limit", () -> probes.sendRecords(0, 100, 50_000));
      probes.awaitKafkaRefusal(
          "memory limit",
          () -> {
            probes.sendRecords(0, 100, 50_000);
            return probes.sendKafkaRecord();
          });
      run.awaitResults("a table whose state cannot be spilled");

      freeDisks();
      probes.assertOnlyAcknowledgedAreCounted();
      run.assertExact();
    }
  }

  /** Nodes 1 and 2 get disks of {@code sizeBytes}, of which {@link #DISK_BYTES} are free. */
  private void startWithTwoSmallDisks(FaultRun run, long sizeBytes) throws Exception {
    ManualCluster cluster = run.getCluster();
    cluster.setSetting("log.reserved-disk-bytes", RESERVED_BYTES);
    for (int nodeId : List.of(1, 2)) {
      disks.add(SmallDisk.mount(cluster.getDataDirectory(nodeId), sizeBytes));
    }
    fillDisks(DISK_BYTES);
    WideView.addWithIncompressibleColumns(run);
    run.start();
  }

  private static HttpResponse<String> sendWideBatch(
      FaultRun run, int rowCount, Integer... expectedStatuses) throws Exception {
    ManualCluster cluster = run.getCluster();
    HttpResponse<String> response =
        cluster.send(WideView.createRequest(cluster, rowCount, WideView::createRandomContent));
    assertThat(response.statusCode()).as(response.body()).isIn(List.of(expectedStatuses));
    return response;
  }

  private void mountDisksAndStart(FaultRun run, long sizeBytes) throws Exception {
    ManualCluster cluster = run.getCluster();
    cluster.setSetting("log.reserved-disk-bytes", RESERVED_BYTES);
    for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
      disks.add(SmallDisk.mount(cluster.getDataDirectory(nodeId), sizeBytes));
    }
    run.start();
  }

  private void fillDisks(long freeBytes) throws IOException {
    for (SmallDisk disk : disks) {
      disk.fill(freeBytes);
    }
  }

  /** A node deletes a segment after a failed write, so each attempt fills the disks again. */
  private void exhaustRaftFiles(FaultRun run) {
    run.awaitValue(
        "status 503 for a large statement",
        () -> {
          fillDisks(0);
          String statement = LARGE_STATEMENT.formatted(UUID.randomUUID() + "x".repeat(300_000));
          HttpResponse<String> response =
              run.getCluster().send(run.getCluster().createSqlRequest(0, statement));
          assertThat(response.statusCode()).as(response.body()).isIn(200, 503);
          return response.statusCode();
        },
        statusCode -> statusCode == 503);
  }

  private void freeDisks() throws IOException {
    for (SmallDisk disk : disks) {
      disk.free();
    }
  }

  /** Windows are published in order, so an empty one shows that the reserve took the others. */
  private static void awaitAllInputPublished(FaultRun run) {
    Instant start = Instant.now();
    run.awaitValue(
        "an empty window",
        () -> run.getCluster().getJson(0, "/v1/views/top_products/windows/latest"),
        window ->
            window.path("rows").isEmpty()
                && Instant.parse(window.path("window_start").asText()).isAfter(start));
  }

  private static void awaitDiskFull(FaultRun run, int nodeId, boolean isFull) {
    run.awaitStatus(
        run.getNodeIdsExcept(nodeId).getFirst(),
        "disk_full = " + isFull,
        status -> status.path("nodes").path(nodeId).path("disk_full").asBoolean() == isFull);
  }
}
