package dev.spillway.systemtest.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.systemtest.LocalCluster;
import dev.spillway.testkit.LoadRun;
import dev.spillway.testkit.RunOptions;
import dev.spillway.testkit.http.KeyedSubscriberSpec;
import dev.spillway.testkit.report.LoadReport;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Subscribers with a signed token for one key each, in a burst with workers. */
class KeyedSubscribersIT {
  private static final int SUBSCRIBER_COUNT = 2000;

  @TempDir Path directory;

  @Test
  void allResumeOnAnotherNodeWithoutAGapOrARepeat() throws Exception {
    String secret = UUID.randomUUID().toString();
    LoadSpec spec =
        LoadSpec.of(Workload.COUNTS, 35, new RateProfile(2000, 30_000, 0, 2, 1, 6, 1, 1));
    RunOptions options =
        RunOptions.DEFAULT.withKeyedSubscribers(
            new KeyedSubscriberSpec(SUBSCRIBER_COUNT, 1, secret));
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .withCurio()
                .withSetting(
                    "security.jwt-secret-file",
                    Files.writeString(directory.resolve("jwt-secret"), secret))
                .withSetting("security.allow-anonymous", true)
                .withSetting("router.forced-workers", 1)
                .start();
        LoadRun run = LoadRun.start(spec, cluster.getTarget(), options)) {
      run.sleepUntilSecond(5);
      cluster.getNode(0).kill();
      LoadReport report = run.awaitReport();

      assertThat(report.check().exact()).as(report::toString).isTrue();
      assertThat(report.keyed().resumptionCount()).isGreaterThanOrEqualTo(SUBSCRIBER_COUNT);
    }
  }
}
