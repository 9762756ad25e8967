package dev.spillway.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.spillway.cli.installation.Installation;
import dev.spillway.cli.node.ParentWatch;
import dev.spillway.server.config.Configuration;
import dev.spillway.server.config.ConfigurationException;
import dev.spillway.server.config.Settings;
import dev.spillway.sql.SqlFile;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.ExitCode;

/**
 * Keeps the processes of a local cluster running. It is also the stand-in for a machine provider: a
 * node that it is asked for starts after a delay.
 */
final class Supervisor implements Provisioner, AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Keeps the start of a JVM from competing with the failover for CPU. */
  private static final Duration RESTART_DELAY = Duration.ofMillis(500);

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(15);
  private static final String JAVA_OPTIONS_VARIABLE = "SPILLWAY_JAVA_OPTS";

  private final Installation installation;
  private final ClusterLayout layout;
  private final Configuration configuration;
  private final List<SqlFile> sqlFiles;
  private final PrintStream output;
  private final String seeds;
  private final NodeClient client;
  private final ChildProcess launcher;
  private final NavigableMap<Integer, ChildProcess> nodes = new TreeMap<>();
  private boolean isClosed;
  private volatile boolean isReady;
  private volatile Optional<ConfigurationException> sqlFailure = Optional.empty();

  Supervisor(
      Installation installation,
      ClusterLayout layout,
      Configuration configuration,
      List<SqlFile> sqlFiles,
      PrintStream output)
      throws IOException {
    this.installation = installation;
    this.layout = layout;
    this.configuration = configuration;
    this.sqlFiles = sqlFiles;
    this.output = output;
    seeds = ClusterFiles.formatCurrentSeeds(layout);
    client = new NodeClient(layout, configuration);
    launcher =
        new ChildProcess(
            layout.root(),
            "launcher",
            () -> layout.workerCpus().pin(createProcess("launcher", Map.of())));
  }

  /** Returns only by throwing, if a process cannot start or a SQL file is invalid. */
  void run() throws IOException, InterruptedException {
    checkPortsFree();
    IntStream.range(0, layout.nodeCount()).forEach(this::addNode);
    // Nodes that were added before the last stop may hold replicas. The scaler drains them.
    ClusterFiles.findNodeIds(layout.root()).forEach(this::addNode);
    Thread.ofPlatform().name("cluster-monitor").daemon().start(this::monitorCluster);
    while (sqlFailure.isEmpty()) {
      superviseChildren();
      Thread.sleep(POLL_INTERVAL);
    }
    throw sqlFailure.orElseThrow();
  }

  @Override
  public synchronized void startNode(int nodeId) {
    if (!nodes.containsKey(nodeId)) {
      Duration delay =
          Duration.ofMillis(configuration.get(Settings.PROVISIONER_DELAY_MILLIS, 60_000L));
      addNode(nodeId).scheduleStart(System.nanoTime() + delay.toNanos());
      output.println("ordered node-" + nodeId + ", which starts in " + delay.toSeconds() + " s");
    }
  }

  @Override
  public synchronized Set<Integer> getNodeIds() {
    return Set.copyOf(nodes.tailMap(layout.nodeCount()).keySet());
  }

  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    List<ChildProcess> children = new ArrayList<>(nodes.values());
    children.add(launcher);
    children.forEach(ChildProcess::requestStop);
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    try {
      for (ChildProcess child : children) {
        child.awaitStop(deadlineNanos);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Otherwise another cluster's answer on the same port could pass for readiness. */
  private void checkPortsFree() throws IOException {
    for (int nodeId = 0; nodeId < layout.maxNodeCount(); nodeId++) {
      for (int port :
          List.of(layout.ports().kafkaPort() + nodeId, layout.ports().httpPort() + nodeId)) {
        if (!PortPlan.isFree(port)) {
          throw new IOException(
              "port "
                  + port
                  + " is not available; choose others with --kafka-port and --http-port");
        }
      }
    }
  }

  /** Returns false once the node has left the cluster. */
  private synchronized boolean hasNode(int nodeId) {
    return nodes.containsKey(nodeId);
  }

  private synchronized ChildProcess addNode(int nodeId) {
    return nodes.computeIfAbsent(nodeId, this::createNode);
  }

  /**
   * The seeds of such a cluster create it only on request. Otherwise they would create a second one
   * after losing their directories, while an added node still has the first.
   */
  private boolean canGrow() {
    return layout.maxNodeCount() > layout.seedCount();
  }

  private ChildProcess createNode(int nodeId) {
    return new ChildProcess(
        layout.root(), ClusterLayout.NODE_PREFIX + nodeId, () -> createNodeProcess(nodeId));
  }

  /** A node has its directory from before it joins until after it has left. */
  private ProcessBuilder createNodeProcess(int nodeId) {
    Map<String, String> settings = layout.getNodeSettings(nodeId);
    if (canGrow()) {
      settings.put(Settings.AUTO_INIT.key(), "false");
    }
    // A seed that is started with this node may have no directory yet.
    boolean isAlone =
        Stream.concat(
                ClusterFiles.findNodeIds(layout.root()).stream(),
                nodes.headMap(layout.nodeCount()).keySet().stream())
            .allMatch(id -> id == nodeId);
    if (canGrow() || !isAlone) {
      settings.put(Settings.RESUME_ALONE.key(), Boolean.toString(isAlone));
    }
    ProcessBuilder builder = createProcess("node", settings);
    builder
        .environment()
        .merge(JAVA_OPTIONS_VARIABLE, layout.getNodeJavaOptions(), (user, own) -> own + " " + user);
    return layout.getCpus(nodeId).pin(builder);
  }

  private ProcessBuilder createProcess(String command, Map<String, String> settings) {
    List<String> arguments =
        new ArrayList<>(
            List.of(command, ParentWatch.OPTION, "--config", layout.getConfigFile().toString()));
    arguments.add("--set=" + Settings.CLUSTER_SEEDS.key() + "=" + seeds);
    settings.forEach((key, value) -> arguments.add("--set=" + key + "=" + value));
    return installation.createProcess(arguments);
  }

  private synchronized void superviseChildren() throws IOException {
    if (isClosed) {
      return;
    }
    for (Map.Entry<Integer, ChildProcess> node : new TreeMap<>(nodes).entrySet()) {
      if (node.getValue().findExitCode().equals(OptionalInt.of(ExitCode.OK))) {
        nodes.remove(node.getKey());
        ClusterFiles.deleteDirectory(layout.getNodeDirectory(node.getKey()));
        output.println(node.getValue().getName() + " has left the cluster");
        if (nodes.size() == 1) {
          int lastId = nodes.firstKey();
          Thread.startVirtualThread(() -> restartIfWaitingForPeer(lastId));
        }
      } else {
        superviseChild(node.getValue());
      }
    }
    superviseChild(launcher);
  }

  /** The last node may have started just before the other left, and would wait for it forever. */
  private void restartIfWaitingForPeer(int nodeId) {
    try {
      for (Optional<String> reason = client.findUnreadyReason(nodeId);
          reason.isPresent() && isOnlyNode(nodeId);
          reason = client.findUnreadyReason(nodeId)) {
        if (reason.get().contains(Settings.RESUME_ALONE.key())) {
          stopNode(nodeId);
          return;
        }
        Thread.sleep(RESTART_DELAY);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized boolean isOnlyNode(int nodeId) {
    return !isClosed && nodes.keySet().equals(Set.of(nodeId));
  }

  private synchronized void stopNode(int nodeId) {
    Optional.ofNullable(nodes.get(nodeId)).ifPresent(ChildProcess::requestStop);
  }

  private void superviseChild(ChildProcess child) throws IOException {
    try {
      child.rotateLog();
    } catch (IOException e) {
      output.println("error while rotating the log of " + child.getName() + ": " + e);
    }
    long nowNanos = System.nanoTime();
    OptionalInt exitCode = child.findExitCode();
    if (exitCode.isPresent()) {
      if (!isReady) {
        checkNoStartFailure(child, exitCode.getAsInt());
      }
      output.printf(
          "%s exited with code %d; restarting it in %d ms%n",
          child.getName(), exitCode.getAsInt(), RESTART_DELAY.toMillis());
      child.scheduleStart(nowNanos + RESTART_DELAY.toNanos());
    }
    try {
      if (child.startIfDue(nowNanos) && isReady) {
        output.println("started " + child.getName());
      }
    } catch (IOException e) {
      if (!isReady) {
        throw e;
      }
      output.println("error while starting " + child.getName() + ": " + e);
      child.requestStop();
      child.scheduleStart(nowNanos + RESTART_DELAY.toNanos());
    }
  }

  private static void checkNoStartFailure(ChildProcess child, int exitCode) throws IOException {
    if (exitCode == ExitCode.USAGE) {
      throw new ConfigurationException(child.readFailure());
    }
    if (exitCode == ExitCode.SOFTWARE) {
      throw new IOException(child.getName() + " cannot start: " + child.readFailure());
    }
  }

  /** Has its own thread, so that a node that does not answer delays no restart. */
  private void monitorCluster() {
    try {
      awaitReadiness();
      applySqlFiles();
      isReady = true;
      output.printf(
          "ready: %d node%s, Kafka %s, HTTP and dashboard %s%n",
          layout.nodeCount(),
          layout.nodeCount() == 1 ? " (data has one copy)" : "s",
          ClusterLayout.formatAddresses(layout.ports().kafkaPort(), layout.nodeCount()),
          client.getUri(0, "/"));
      if (layout.maxNodeCount() > layout.nodeCount() || !getNodeIds().isEmpty()) {
        runScaler();
      }
    } catch (ConfigurationException e) {
      sqlFailure = Optional.of(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void awaitReadiness() throws InterruptedException {
    long reportNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
    boolean isInitPending = canGrow();
    for (int nodeId = 0; nodeId < layout.nodeCount(); nodeId++) {
      for (Optional<String> reason = client.findUnreadyReason(nodeId);
          reason.isPresent() && hasNode(nodeId);
          reason = client.findUnreadyReason(nodeId)) {
        // The seeds include every node with a directory, and refuse this if one has a cluster.
        isInitPending = isInitPending && !client.requestInit();
        if (System.nanoTime() - reportNanos > 0) {
          reportNanos += PROGRESS_INTERVAL.toNanos();
          output.println("waiting for node-" + nodeId + ": " + reason.get());
        }
        Thread.sleep(POLL_INTERVAL.multipliedBy(2));
      }
    }
  }

  private void applySqlFiles() throws InterruptedException {
    while (!sqlFiles.isEmpty()) {
      Optional<JsonNode> response = client.applyChangedFiles(sqlFiles);
      if (response.isPresent()) {
        SqlMessages.describeChanges(response.get()).forEach(output::println);
        SqlMessages.listDiagnostics(response.get()).forEach(output::println);
        return;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void runScaler() throws InterruptedException {
    NodeScaler scaler =
        new NodeScaler(
            this,
            client::readmitNode,
            client::drainNode,
            layout.nodeCount(),
            layout.maxNodeCount(),
            configuration.get(Settings.PROVISIONER_IDLE_MILLIS, NodeScaler.DEFAULT_IDLE_MILLIS));
    while (true) {
      client.readLoad().ifPresent(scaler::update);
      Thread.sleep(NodeScaler.SAMPLE_INTERVAL);
    }
  }
}
