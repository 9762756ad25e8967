package dev.spillway.systemtest;

import static dev.spillway.systemtest.CommandProcess.INSTALLATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.testkit.LoadRun;
import dev.spillway.testkit.RunOptions;
import dev.spillway.testkit.report.LoadReport;
import dev.spillway.testkit.workload.EventSettings;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The tests of package {@code fault} run the same joins on a launcher's workers. */
class JoinIT {
  private static final int MAX_DELAY_MILLIS = 10_000;

  @TempDir Path directory;

  @Test
  void joinsWaitAloneForAMirrorAndThenRunOnWorkersWithoutALauncher() throws Exception {
    Path script =
        Files.writeString(
            directory.resolve("start-worker"),
            """
            export SPILLWAY_LIB='%1$s' SPILLWAY_JAVA_OPTS="-Duser.home=%3$s/$SPILLWAY_WORKER_ID"
            unset SPILLWAY_WORKER_OPTIONS_FILE
            exec '%2$s/bin/spillway' worker
            """
                .formatted(INSTALLATION.libraryDirectory(), INSTALLATION.home(), directory));
    // A file in the place of its directory keeps the node from storing any mirror.
    Path cacheDirectory = Files.createDirectory(directory.resolve("cache"));
    Path blockingFile = Files.createFile(cacheDirectory.resolve("mirrors"));
    LoadSpec spec =
        LoadSpec.of(Workload.SELLERS, 1, RateProfile.constant(3_000, 300))
            .withEvents(new EventSettings(EventSettings.Keys.SKEWED, 20_000, 0, 0));
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .withNodes(1)
                .withSql(
                    Files.readString(INSTALLATION.getExampleFile("curio.sql"))
                        + Files.readString(INSTALLATION.getExampleFile("sellers.sql")))
                .withSetting("workers.cache-dir", cacheDirectory)
                .withSetting("limits.max-delay-ms", MAX_DELAY_MILLIS)
                .withSetting("router.min-workers", 1)
                .withSetting("router.max-workers", 1)
                .withSetting("launcher.command", "sh " + script)
                .start();
        LoadRun run = LoadRun.start(spec, cluster.getTarget(), RunOptions.DEFAULT)) {
      JsonNode status =
          cluster.awaitStatus(json -> json.path("delay_ms").asInt() > MAX_DELAY_MILLIS + 2_000);
      assertThat(status.path("tables").findValuesAsText("refusal_reason")).containsOnly("null");
      assertThat(status.path("waiting_views").findValuesAsText("view"))
          .containsOnly("category_stats", "blocked_purchases");
      assertThat(status.path("waiting_views").toString()).contains("cannot store", "products");

      Files.delete(blockingFile);
      cluster.awaitStatus(json -> json.path("waiting_views").isEmpty());
      double cpuSeconds = WorkerPlatformIT.readWorkerCpuSeconds(cluster);
      await("tasks on the worker")
          .atMost(TestCluster.TIMEOUT)
          .until(() -> WorkerPlatformIT.readWorkerCpuSeconds(cluster) > cpuSeconds + 0.1);
      run.stopSending();
      LoadReport report = run.awaitReport();

      assertThat(report.check().exact()).as(report::toString).isTrue();
    }
  }
}
