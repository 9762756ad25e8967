package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.testkit.LoadRun;
import dev.spillway.testkit.RunOptions;
import dev.spillway.testkit.oracle.FraudScorer;
import dev.spillway.testkit.report.LoadReport;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeProvisioningIT {
  @TempDir Path directory;

  /** The nodes are told that they have almost no CPU, so that a small load is a burst. */
  @Test
  void aLastingBurstAddsANodeThatLeavesAfterwards() throws Exception {
    LoadSpec spec = LoadSpec.of(Workload.FRAUD, 1, RateProfile.constant(8_000, 300));
    RunOptions options =
        RunOptions.DEFAULT.withScorer(
            FraudScorer.load(CommandProcess.INSTALLATION.getExampleUdfJar()));
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .withFraud()
                .withOptions("--max-nodes=4", "--max-workers=3")
                .withSetting("node.cores", 0.02)
                .withSetting("provisioner.start-delay-ms", 1_000)
                .withSetting("provisioner.idle-ms", 2_000)
                .start();
        LoadRun run = LoadRun.start(spec, cluster.getTarget(), options)) {
      JsonNode status =
          cluster.awaitStatus(
              current -> current.path("nodes").path(3).path("event_count").asLong() > 0);
      assertThat(status.path("nodes").path(3).path("state").asText()).isEqualTo("live");

      run.stopSending();
      LoadReport report = run.awaitReport();
      assertThat(report.check().exact()).as(report::toString).isTrue();
      cluster.getSupervisor().awaitLine("node-3 has left the cluster");
      cluster.awaitStatus(current -> current.path("nodes").size() == 3);
    }
  }
}
