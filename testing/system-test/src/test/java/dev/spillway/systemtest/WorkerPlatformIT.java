package dev.spillway.systemtest;

import static dev.spillway.systemtest.CommandProcess.INSTALLATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.spillway.cli.cluster.Provisioner;
import dev.spillway.testkit.LoadRun;
import dev.spillway.testkit.RunOptions;
import dev.spillway.testkit.oracle.FraudScorer;
import dev.spillway.testkit.report.LoadReport;
import dev.spillway.testkit.workload.LoadSpec;
import dev.spillway.testkit.workload.RateProfile;
import dev.spillway.testkit.workload.Workload;
import dev.spillway.worker.launcher.WorkerPlatform;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workers and nodes that a user's command or plugin starts. */
class WorkerPlatformIT {
  private static final String WORKER_CPU_SERIES =
      "spillway_router_task_cpu_seconds_total{executor=\"worker\"} ";

  @TempDir Path directory;

  /**
   * Each worker has an empty home directory, so it must download the UDF jar. The command uses
   * every ticket twice at once, as a platform with at-least-once invocation can.
   */
  @Test
  void aCommandServesABurstAndEachTicketWorksOnce() throws Exception {
    Path script =
        Files.writeString(
            directory.resolve("start-worker"),
            """
            export SPILLWAY_LIB='%1$s' SPILLWAY_JAVA_OPTS="-Duser.home=%3$s/$SPILLWAY_WORKER_ID"
            unset SPILLWAY_WORKER_OPTIONS_FILE
            '%2$s/bin/spillway' worker 2>>'%3$s/workers.log' &
            '%2$s/bin/spillway' worker 2>>'%3$s/workers.log'
            wait
            """
                .formatted(INSTALLATION.libraryDirectory(), INSTALLATION.home(), directory));
    try (LocalCluster cluster =
            defineCluster().withSetting("launcher.command", "sh " + script).start();
        LoadRun run = startBurst(cluster)) {
      await("tasks on workers")
          .atMost(TestCluster.TIMEOUT)
          .until(() -> readWorkerCpuSeconds(cluster) > 0.3);
      run.stopSending();
      LoadReport report = run.awaitReport();

      assertThat(report.check().exact()).as(report::toString).isTrue();
      assertThat(directory.resolve("workers.log")).content().contains("it has been used");
      await("the exit of all workers")
          .atMost(TestCluster.TIMEOUT)
          .until(() -> cluster.getWorkers().isEmpty());
    }
  }

  /** The command returns at once, and its worker starts 3 s later, as on a container platform. */
  @Test
  void detachedWorkersStartSlowlyFromTheAotCacheAndOneStaysWarm() throws Exception {
    Path launchLog = directory.resolve("launches");
    Path script =
        Files.writeString(
            directory.resolve("start-worker"),
            """
            export SPILLWAY_LIB='%1$s'
            (sleep 3; exec '%2$s/bin/spillway' worker) &
            echo $! >>'%3$s'
            """
                .formatted(INSTALLATION.libraryDirectory(), INSTALLATION.home(), launchLog));
    try (LocalCluster cluster =
        defineCluster()
            .withSetting("router.max-workers", 20)
            .withSetting("router.min-workers", 1)
            .withSetting("launcher.command", "sh " + script)
            .start()) {
      awaitPlan(cluster, "steady", 1);
      assertThat(listStartedWorkers(launchLog)).hasSize(1);
      await("the launcher's cache")
          .atMost(TestCluster.TIMEOUT)
          .until(() -> hasOptionsFile(cluster.getDirectory()));

      try (LoadRun run = startBurst(cluster)) {
        await("tasks on the warm worker")
            .atMost(TestCluster.TIMEOUT)
            .until(() -> readWorkerCpuSeconds(cluster) > 0.3);
        listStartedWorkers(launchLog).getFirst().destroyForcibly();
        double cpuSeconds = readWorkerCpuSeconds(cluster);
        await("tasks on its replacement")
            .atMost(TestCluster.TIMEOUT)
            .until(() -> readWorkerCpuSeconds(cluster) > cpuSeconds + 0.5);
        assertThat(listStartedWorkers(launchLog))
            .anyMatch(worker -> isMappingAotCache(worker.pid()));
        run.stopSending();
        LoadReport report = run.awaitReport();
        assertThat(report.check().exact()).as(report::toString).isTrue();
      }
      awaitPlan(cluster, "steady", 1);
      await("the exit of the other workers")
          .atMost(TestCluster.TIMEOUT)
          .until(() -> listStartedWorkers(launchLog).size() == 1);
    } finally {
      listStartedWorkers(launchLog).forEach(ProcessHandle::destroyForcibly);
    }
  }

  private static void awaitPlan(LocalCluster cluster, String plan, int workerCount) {
    await("the " + plan + " plan with " + workerCount + " workers")
        .atMost(TestCluster.TIMEOUT)
        .until(
            () -> cluster.getJson(0, "/v1/status"),
            status ->
                status.path("plan").asText().equals(plan)
                    && status.path("worker_count").asInt() == workerCount);
  }

  /** An ended orphan can remain as a zombie, which has no command. */
  private static List<ProcessHandle> listStartedWorkers(Path launchLog) throws IOException {
    return Files.readAllLines(launchLog).stream()
        .flatMap(line -> ProcessHandle.of(Long.parseLong(line)).stream())
        .filter(process -> process.info().command().isPresent())
        .toList();
  }

  private static boolean hasOptionsFile(Path clusterDirectory) throws IOException {
    try (Stream<Path> files = Files.list(clusterDirectory.resolve("cache"))) {
      return files.anyMatch(file -> file.toString().endsWith(".options"));
    }
  }

  private static boolean isMappingAotCache(long processId) {
    try {
      return Files.readString(Path.of("/proc/" + processId + "/maps")).contains(".aot");
    } catch (IOException e) {
      return false;
    }
  }

  @Test
  void pluginsAreAskedForWorkersAndNodes() throws Exception {
    Map<String, String> environment = Map.of("SPILLWAY_LIB", installPlugin().toString());
    String className = PrintingPlugin.class.getName();
    try (LocalCluster cluster = defineCluster().withSetting("launcher.max-workers", 0).start();
        ClientProcess launcher =
            ClientProcess.startSpillway(
                directory,
                environment,
                "launcher",
                "--config=" + cluster.getDirectory().resolve("cluster.properties"),
                "--max-workers=1",
                "--set=launcher.platform=" + className);
        ClientProcess autoscaler =
            ClientProcess.startSpillway(
                directory,
                environment,
                "autoscale",
                "--url=" + cluster.getHttpUri(0),
                "--provisioner=" + className,
                "--nodes=1",
                "--max-nodes=2");
        LoadRun _ = startBurst(cluster)) {
      await("the requests")
          .atMost(TestCluster.TIMEOUT)
          .untilAsserted(
              () -> {
                assertThat(launcher.readLines())
                    .contains(
                        "[SPILLWAY_WORKER_ID, SPILLWAY_WORKER_NODES, SPILLWAY_WORKER_OPTIONS_FILE,"
                            + " SPILLWAY_WORKER_TICKET]");
                assertThat(autoscaler.readLines()).containsExactly("node 1");
              });
    }
  }

  @Test
  void namesAMissingVariableAnUnknownPluginAndConflictingSettings() throws IOException {
    assertUsageError("SPILLWAY_WORKER_NODES is not set", "worker");
    assertUsageError(
        "--provisioner is 'a.B', but the jars in lib list []",
        "autoscale",
        "--provisioner=a.B",
        "--nodes=1",
        "--max-nodes=2");
    assertUsageError(
        "launcher.platform cannot be combined with launcher.command",
        "launcher",
        "--set=launcher.command=true",
        "--set=launcher.platform=a.B");
  }

  /** The reserved port keeps a command that wrongly starts away from other clusters. */
  private void assertUsageError(String expected, String... arguments) throws IOException {
    try (PortBlock ports = PortBlock.reserve()) {
      String address = "127.0.0.1:" + ports.getPort(0);
      Stream<String> target =
          switch (arguments[0]) {
            case "autoscale" -> Stream.of("--url=http://" + address);
            case "launcher" -> Stream.of("--seeds=" + address);
            default -> Stream.empty();
          };
      var result =
          CommandProcess.run(
              directory, Stream.concat(Stream.of(arguments), target).toArray(String[]::new));
      assertThat(result.output()).contains(expected);
      assertThat(result.exitCode()).isEqualTo(2);
    }
  }

  /** The node is told that it has almost no CPU, so that a small load is a burst. */
  private LocalCluster.Builder defineCluster() {
    return LocalCluster.builder(directory)
        .withNodes(1)
        .withFraud()
        .withSetting("node.cores", 0.02)
        .withSetting("router.max-workers", 2);
  }

  static LoadRun startBurst(LocalCluster cluster) throws Exception {
    return LoadRun.start(
        LoadSpec.of(Workload.FRAUD, 1, RateProfile.constant(5_000, 300)),
        cluster.getTarget(),
        RunOptions.DEFAULT.withScorer(FraudScorer.load(INSTALLATION.getExampleUdfJar())));
  }

  static double readWorkerCpuSeconds(LocalCluster cluster) throws Exception {
    return cluster
        .send(cluster.createRequest(0, "/metrics"))
        .body()
        .lines()
        .filter(line -> line.startsWith(WORKER_CPU_SERIES))
        .mapToDouble(line -> Double.parseDouble(line.substring(WORKER_CPU_SERIES.length())))
        .sum();
  }

  /** Returns a directory with the installation's jars and a jar of {@link PrintingPlugin}. */
  private Path installPlugin() throws IOException {
    Path libraryDirectory = Files.createDirectory(directory.resolve("lib"));
    try (Stream<Path> files = Files.list(INSTALLATION.libraryDirectory())) {
      for (Path file : files.toList()) {
        Files.createSymbolicLink(libraryDirectory.resolve(file.getFileName()), file);
      }
    }
    try (FileSystem jar =
        FileSystems.newFileSystem(UdfJar.write(libraryDirectory, PrintingPlugin.class))) {
      Path services = Files.createDirectories(jar.getPath("META-INF/services"));
      Files.writeString(
          services.resolve(WorkerPlatform.class.getName()), PrintingPlugin.class.getName());
      Files.writeString(
          services.resolve(Provisioner.class.getName()), PrintingPlugin.class.getName());
    }
    return libraryDirectory;
  }
}
