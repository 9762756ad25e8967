package dev.spillway.systemtest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.cli.cluster.PortPlan;
import dev.spillway.systemtest.CommandProcess.Result;
import dev.spillway.testkit.report.LoadReport;
import dev.spillway.testkit.workload.Schedule;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code spillway load} against a real cluster. */
class LoadIT {
  private static final String SHORT_BURST =
      "--base-rate 300 --warm-up 0 --lead 1 --ramp 1 --hold 1 --tail 1 --producers 5"
          + " --report report.json ";

  @TempDir Path directory;

  @Test
  void checksEveryEventOfTwoGeneratorProcessesAndOfHttpAndPreEncodedProducers() throws IOException {
    try (LocalCluster cluster = LocalCluster.builder(directory).withFraud().start()) {
      String address = "127.0.0.1:" + PortPlan.findFreeRange(1);
      String options = SHORT_BURST + "--workload fraud --bad-record-interval 100 ";
      try (CommandProcess first = startLoad(cluster, "--join " + address);
          CommandProcess second = startLoad(cluster, "--join " + address)) {
        assertExactRun(cluster, options + "--generators 2 --listen " + address);
        assertThat(first.awaitResult().exitCode()).isZero();
        assertThat(second.awaitResult().exitCode()).isZero();
      }
      assertExactRun(cluster, options + "--protocol http --consumers-per-view 2");
      assertExactRun(cluster, SHORT_BURST + "--workload fraud --protocol pre_encoded");
    }
    assertThat(CommandProcess.run(directory, "load", "plot", "HTTP=report.json").exitCode())
        .isZero();
    assertThat(directory.resolve("load.svg")).content().contains("<polyline", ">HTTP<");
  }

  @Test
  void failsWhenTheClusterComputesAnotherQuery() throws IOException {
    String sql =
        Files.readString(CommandProcess.INSTALLATION.getExampleFile("curio.sql"))
            .replace("event_type = 'click'", "event_type <> 'purchase'");
    try (LocalCluster cluster = LocalCluster.builder(directory).withNodes(1).withSql(sql).start();
        CommandProcess load = startLoad(cluster, SHORT_BURST)) {
      Result result = load.awaitResult();

      assertThat(result.exitCode()).isEqualTo(1);
      assertThat(result.output())
          .contains("FAILED", "WRONG_ROW: product_stats")
          .doesNotContain("p99_ms");
    }
  }

  private void assertExactRun(LocalCluster cluster, String options) throws IOException {
    try (CommandProcess load = startLoad(cluster, options)) {
      Result result = load.awaitResult();
      assertThat(result.exitCode()).as(result.output()).isZero();
    }
    LoadReport report = LoadReport.readFrom(directory.resolve("report.json"));
    long eventCount = new Schedule(report.spec().rates()).getEventCount();
    assertThat(report.check().eventCount()).isEqualTo(eventCount);
    assertThat(report.phases().get(LoadReport.Phase.ALL).eventCount()).isEqualTo(eventCount);
    assertThat(report.cluster().nodeCpuSeconds()).isPositive();
  }

  private CommandProcess startLoad(LocalCluster cluster, String options) throws IOException {
    List<String> arguments = new ArrayList<>();
    arguments.add("load");
    arguments.add("--bootstrap=" + cluster.getBootstrapServers());
    arguments.add(
        "--http=" + cluster.getHttpUris().stream().map(URI::toString).collect(joining(",")));
    arguments.add("--udf-jar=" + CommandProcess.INSTALLATION.getExampleUdfJar());
    arguments.addAll(List.of(options.split(" ")));
    return CommandProcess.start(directory, "", arguments);
  }
}
