package dev.spillway.worker.launcher;

import dev.spillway.codec.FormatException;
import dev.spillway.transport.Address;
import dev.spillway.transport.Connection;
import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.worker.SocketConnection;
import dev.spillway.worker.process.WorkerCommand;
import dev.spillway.worker.protocol.LauncherReport;
import dev.spillway.worker.protocol.LauncherRequest;
import dev.spillway.worker.protocol.RunningWorkers;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The launcher's connection to one node, which it dials again whenever it breaks. */
final class NodeLink {
  private static final Logger LOG = LoggerFactory.getLogger(NodeLink.class);
  private static final long REDIAL_DELAY_MILLIS = 250;
  private static final int RECEIVE_TIMEOUT_MILLIS = 5_000;
  private static final long REPORT_INTERVAL_MILLIS = 500;

  /** A router that misses a report falls back on its launch timeout. */
  private static final int MAX_UNREPORTED_COUNT = 4_096;

  private final Address node;
  private final WorkerCommand command;
  private final WorkerProcesses workers;
  private final Consumer<NodeLink> configurationListener;
  private final BlockingQueue<Long> endedWorkerIds =
      new LinkedBlockingQueue<>(MAX_UNREPORTED_COUNT);
  private final Thread receiver;
  private volatile LauncherRequest.Configure configuration = LauncherRequest.Configure.EMPTY;
  private volatile boolean isServed;

  /** {@code configurationListener} is called after each change of {@link #getConfiguration}. */
  NodeLink(
      Address node,
      WorkerCommand command,
      WorkerProcesses workers,
      Consumer<NodeLink> configurationListener) {
    this.node = node;
    this.command = command;
    this.workers = workers;
    this.configurationListener = configurationListener;
    receiver = Thread.ofPlatform().daemon().name("node-" + node).unstarted(this::dialRepeatedly);
  }

  void start() {
    receiver.start();
  }

  /** Ends the link at the next message or timeout. */
  void close() {
    receiver.interrupt();
  }

  /** Returns this node's latest configuration, or an empty one while it is not connected. */
  LauncherRequest.Configure getConfiguration() {
    return configuration;
  }

  Address getNode() {
    return node;
  }

  /** Returns whether the node is connected and knows its cluster's members. */
  boolean isConfigured() {
    return !configuration.nodes().isEmpty();
  }

  boolean isServed() {
    return isServed;
  }

  /** A node that is not served is offered no slot, admits no worker, and is not obeyed. */
  void setServed(boolean value) {
    isServed = value;
  }

  private boolean isForeign() {
    return isConfigured() && !isServed;
  }

  private void dialRepeatedly() {
    String lastError = "";
    try {
      while (true) {
        try (BlockingConnection socket = command.connectAsLauncher(node)) {
          LOG.info("Connected to node {}", node);
          lastError = "";
          serveNode(socket);
        } catch (IOException | FormatException e) {
          if (!e.toString().equals(lastError)) {
            lastError = e.toString();
            LOG.atLevel(e instanceof ProtocolException ? Level.WARN : Level.INFO)
                .log("No connection to node {}: {}", node, lastError);
          }
        }
        Thread.sleep(REDIAL_DELAY_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void serveNode(BlockingConnection socket) throws IOException {
    socket.setReceiveTimeout(RECEIVE_TIMEOUT_MILLIS);
    Thread reporter =
        Thread.ofPlatform().daemon().start(() -> sendReports(new SocketConnection(socket)));
    Thread keyReporter =
        Thread.ofPlatform().daemon().start(() -> sendRunningWorkers(new SocketConnection(socket)));
    try {
      ByteBuffer message;
      while (!receiver.isInterrupted() && (message = socket.receive()) != null) {
        handleRequest(LauncherRequest.decode(message));
      }
    } finally {
      reporter.interrupt();
      keyReporter.interrupt();
      configuration = LauncherRequest.Configure.EMPTY;
      configurationListener.accept(this);
    }
  }

  private void handleRequest(LauncherRequest request) {
    switch (request) {
      case LauncherRequest.Configure received -> {
        configuration = received;
        configurationListener.accept(this);
      }
      case LauncherRequest.Launch(List<Long> workerIds) when isForeign() ->
          workerIds.forEach(endedWorkerIds::offer);
      case LauncherRequest _ when isForeign() -> {}
      case LauncherRequest.Launch(List<Long> workerIds) ->
          workerIds.forEach(id -> workers.launch(id, node, endedWorkerIds::offer));
      case LauncherRequest.Kill(long workerId) -> workers.kill(workerId, node);
      case LauncherRequest.OwnedWorkers(List<Long> workerIds) ->
          workers.recordOwnedWorkers(node, Set.copyOf(workerIds));
      case LauncherRequest.CallFailed _ -> command.getSharing().recordFailedCall();
      case LauncherRequest.Heartbeat _ -> {}
    }
  }

  private void sendRunningWorkers(Connection connection) {
    try {
      Set<Long> workerIds = workers.awaitWorkerIds(Set.of(), 0);
      while (true) {
        connection.send(
            new RunningWorkers(command.getIssuerId(), isServed ? workerIds : Set.of()).encode());
        workerIds = workers.awaitWorkerIds(workerIds, REPORT_INTERVAL_MILLIS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void sendReports(Connection connection) {
    List<Long> workerIds = new ArrayList<>();
    try {
      while (true) {
        endedWorkerIds.drainTo(workerIds);
        connection.send(
            new LauncherReport(
                    command.getIssuerId(),
                    isForeign() ? 0 : workers.getCoreCount(),
                    isForeign() ? 0 : workers.getFreeSlotCount(),
                    workerIds,
                    workers.getZone(),
                    workers.getStartTimeouts(),
                    workers.hasPlatform(),
                    workers.getCpus())
                .encode());
        workerIds.clear();
        Long workerId = endedWorkerIds.poll(REPORT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        if (workerId != null) {
          workerIds.add(workerId);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
