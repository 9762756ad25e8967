package dev.spillway.systemtest;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Separate {@code spillway node} and {@code spillway launcher} processes without a supervisor, as
 * on separate machines. A process stays down until the test starts it, so a crash cannot go
 * unnoticed.
 */
public final class ManualCluster extends TestCluster {
  private static final String LOOPBACK_HOST = "127.0.0.1";

  /** A small heap turns unbounded memory into an exit. Without C2, a short run takes less CPU. */
  private static final String JAVA_OPTIONS =
      "-Xms64m -Xmx384m -Xmn48m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1";

  private final Map<String, Process> processes = new TreeMap<>();
  private final Map<String, Object> settings = new TreeMap<>();
  private final Map<String, String> environment =
      new TreeMap<>(Map.of("SPILLWAY_JAVA_OPTS", JAVA_OPTIONS));
  private final List<ProcessHandle> orphans = new ArrayList<>();
  private String internalHost = LOOPBACK_HOST;
  private List<String> zones = List.of();
  private PartitionProxy proxy;

  /** Describes a cluster of {@code seedCount} nodes, and starts nothing. */
  public ManualCluster(Path directory, int seedCount) throws IOException {
    super(directory, seedCount, null, null);
    Files.createDirectories(getDirectory().resolve("logs"));
    setSetting("workers.cache-dir", getDirectory().resolve("cache"));
    setSetting("node.bind-host", LOOPBACK_HOST);
  }

  /** Sets a key of docs/configuration.md for the processes that start from now on. */
  public void setSetting(String key, Object value) {
    settings.put(key, value);
  }

  /** Sets the zone of each node that starts from now on, by node id. */
  public void setZones(List<String> zoneByNodeId) {
    zones = zoneByNodeId;
  }

  /** Sets an environment variable for the processes that start from now on. */
  public void setVariable(String name, String value) {
    environment.put(name, value);
  }

  /** Routes the seeds' internal traffic through a proxy. Call it before any process starts. */
  public PartitionProxy installProxy() throws IOException {
    internalHost = PartitionProxy.HOST;
    proxy = new PartitionProxy();
    for (int nodeId = 0; nodeId < getNodeCount(); nodeId++) {
      proxy.listen(nodeId, getInternalPort(nodeId));
    }
    return proxy;
  }

  public Path getDataDirectory(int nodeId) {
    return getNode(nodeId).getDirectory().resolve("data");
  }

  /** Returns without waiting for readiness. A {@code nodeId} past the seeds joins the cluster. */
  public void startNode(int nodeId, String... options) throws IOException {
    Map<String, Object> own =
        new TreeMap<>(
            Map.of(
                "node.id", nodeId,
                "node.data-dir", getDataDirectory(nodeId),
                "node.address", getInternalAddress(nodeId),
                "kafka.port", getKafkaPort(nodeId),
                "kafka.advertised-address", LOOPBACK_HOST + ":" + getKafkaPort(nodeId),
                "http.port", getHttpPort(nodeId),
                "http.advertised-address", LOOPBACK_HOST + ":" + getHttpPort(nodeId)));
    if (nodeId < zones.size()) {
      own.put("node.zone", zones.get(nodeId));
    }
    startProcess(getNode(nodeId), "node", own, options);
  }

  public void startLauncher() throws IOException {
    startProcess(getLauncher(), "launcher", Map.of());
  }

  /** Sends SIGKILL to all of {@code targets} before it waits for any. Their children survive. */
  public void killProcesses(List<ClusterProcess> targets) {
    List<Process> killed = targets.stream().map(this::removeProcess).toList();
    killed.forEach(process -> orphans.addAll(process.descendants().toList()));
    killed.forEach(Process::destroyForcibly);
    killed.forEach(process -> CommandProcess.awaitExit(process.toHandle()));
  }

  /** Sends SIGKILL to the children of the processes that {@link #killProcesses} has killed. */
  public void killOrphans() {
    orphans.forEach(ProcessHandle::destroyForcibly);
  }

  /** Waits for a process to end by itself, and returns its exit code. */
  public int awaitExitCode(ClusterProcess target) throws InterruptedException {
    CommandProcess.awaitExit(processes.get(getName(target)).toHandle());
    return removeProcess(target).waitFor();
  }

  /** Describes the processes that have ended although the test neither killed nor awaited them. */
  public List<String> findUnexpectedExits() {
    return processes.entrySet().stream()
        .filter(entry -> !entry.getValue().isAlive())
        .map(entry -> entry.getKey() + " exited with code " + entry.getValue().exitValue())
        .toList();
  }

  @Override
  public void killAll() {
    List<ProcessHandle> handles = new ArrayList<>(orphans);
    for (Process process : processes.values()) {
      Stream.concat(Stream.of(process.toHandle()), process.descendants()).forEach(handles::add);
    }
    handles.forEach(ProcessHandle::destroyForcibly);
    handles.forEach(CommandProcess::awaitExit);
    processes.clear();
    orphans.clear();
  }

  @Override
  public void close() throws IOException {
    if (proxy != null) {
      proxy.close();
    }
    super.close();
  }

  private Process removeProcess(ClusterProcess target) {
    return processes.remove(getName(target));
  }

  private static String getName(ClusterProcess target) {
    return target.getDirectory().getFileName().toString();
  }

  public String getInternalAddress(int nodeId) {
    return internalHost + ":" + getInternalPort(nodeId);
  }

  private void startProcess(
      ClusterProcess target, String command, Map<String, Object> own, String... options)
      throws IOException {
    Map<String, Object> allSettings = new TreeMap<>(settings);
    allSettings.putAll(own);
    allSettings.put(
        "cluster.seeds",
        IntStream.range(0, getNodeCount())
            .mapToObj(this::getInternalAddress)
            .collect(joining(",")));
    List<String> arguments = new ArrayList<>(List.of(command, "--exit-with-parent"));
    arguments.addAll(List.of(options));
    allSettings.forEach((key, value) -> arguments.add("--set=" + key + "=" + value));
    ProcessBuilder builder = CommandProcess.INSTALLATION.createProcess(arguments);
    builder.environment().putAll(environment);
    Path logFile = getDirectory().resolve("logs").resolve(getName(target) + ".log");
    Process process =
        builder
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
    processes.put(getName(target), process);
    Files.writeString(
        Files.createDirectories(target.getDirectory()).resolve("pid"), process.pid() + "\n");
  }
}
