package dev.spillway.server.node;

import dev.spillway.codec.FormatException;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.transport.WorkerKeyId;
import dev.spillway.worker.protocol.RunningWorkers;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits an authenticated executor only while its process is known to run. Main loop only.
 *
 * <p>The node watches its resident executors itself, and each launcher lists its workers to all
 * nodes. While a launcher is silent or dead, a worker's key is valid only where that worker still
 * has a connection.
 */
final class WorkerKeyGate {
  /** The interval of {@link #checkConnections}. */
  static final long CHECK_INTERVAL_MILLIS = 250;

  private static final Logger LOG = LoggerFactory.getLogger(WorkerKeyGate.class);
  private static final long LIST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A worker can connect before its launcher's list arrives. */
  private static final int MAX_PENDING_CHECK_COUNT = 8;

  /** The last messages of an executor can arrive after the news of its end. */
  private static final int MAX_REVOKED_CHECK_COUNT = 2;

  private final LongSupplier monotonicNanos;
  private final Predicate<WorkerKeyId> isResidentRunning;
  private final Set<LauncherSession> launchers = new LinkedHashSet<>();
  private final Set<WorkerSession> pendingSessions = new LinkedHashSet<>();
  private final Set<WorkerSession> admittedSessions = new LinkedHashSet<>();

  WorkerKeyGate(LongSupplier monotonicNanos, Predicate<WorkerKeyId> isResidentRunning) {
    this.monotonicNanos = monotonicNanos;
    this.isResidentRunning = isResidentRunning;
  }

  /** Returns a listener that passes nothing to {@code delegate} until {@code keyId} is valid. */
  ConnectionListener acceptWorker(
      Connection connection, WorkerKeyId keyId, ConnectionListener delegate) {
    WorkerSession session = new WorkerSession(connection, keyId, delegate);
    pendingSessions.add(session);
    session.admitIfValid();
    return session;
  }

  /** Returns a listener that passes all messages but the worker lists to {@code delegate}. */
  ConnectionListener acceptLauncher(Connection connection, ConnectionListener delegate) {
    LauncherSession session = new LauncherSession(connection, delegate);
    launchers.add(session);
    return session;
  }

  /** Closes the connections whose key is not valid. */
  void checkConnections() {
    for (WorkerSession session : List.copyOf(pendingSessions)) {
      if (!session.admitIfValid() && ++session.pendingCheckCount > MAX_PENDING_CHECK_COUNT) {
        session.disconnect("no connected launcher runs it, nor does this node");
      }
    }
    for (WorkerSession session : List.copyOf(admittedSessions)) {
      session.isRevoked |= session.keyId.identity().isResident() && !isValid(session.keyId);
      if (session.isRevoked && ++session.revokedCheckCount > MAX_REVOKED_CHECK_COUNT) {
        session.disconnect("its process has ended");
      }
    }
  }

  private boolean isValid(WorkerKeyId keyId) {
    if (keyId.identity().isResident()) {
      return isResidentRunning.test(keyId);
    }
    for (LauncherSession launcher : launchers) {
      if (launcher.isRunning(keyId)) {
        return true;
      }
    }
    return admittedSessions.stream()
        .anyMatch(session -> !session.isRevoked && session.keyId.equals(keyId));
  }

  private final class WorkerSession implements ConnectionListener {
    private final Connection connection;
    private final WorkerKeyId keyId;
    private final ConnectionListener delegate;

    /** An executor sends one message, and then waits for the node. */
    private @Nullable ByteBuffer firstMessage;

    private boolean isRevoked;
    private int pendingCheckCount;
    private int revokedCheckCount;

    WorkerSession(Connection connection, WorkerKeyId keyId, ConnectionListener delegate) {
      this.connection = connection;
      this.keyId = keyId;
      this.delegate = delegate;
    }

    @Override
    public void onMessage(ByteBuffer message) {
      if (admittedSessions.contains(this)) {
        delegate.onMessage(message);
      } else if (firstMessage == null) {
        firstMessage = message;
      } else {
        disconnect("it sent a second message before its admission");
      }
    }

    @Override
    public void onClose() {
      unregister();
      delegate.onClose();
    }

    boolean admitIfValid() {
      if (!isValid(keyId)) {
        return false;
      }
      pendingSessions.remove(this);
      admittedSessions.add(this);
      if (firstMessage != null) {
        delegate.onMessage(firstMessage);
      }
      return true;
    }

    void disconnect(String reason) {
      LOG.warn("Disconnecting {}: {}", keyId.identity(), reason);
      unregister();
      connection.close();
    }

    private void unregister() {
      pendingSessions.remove(this);
      admittedSessions.remove(this);
    }
  }

  private final class LauncherSession implements ConnectionListener {
    private final Connection connection;
    private final ConnectionListener delegate;
    private RunningWorkers workers = new RunningWorkers(0, Set.of());
    private long listNanos;

    LauncherSession(Connection connection, ConnectionListener delegate) {
      this.connection = connection;
      this.delegate = delegate;
    }

    @Override
    public void onMessage(ByteBuffer message) {
      if (!RunningWorkers.isRunningWorkers(message)) {
        delegate.onMessage(message);
        return;
      }
      try {
        workers = RunningWorkers.decode(message);
      } catch (FormatException e) {
        LOG.warn("Disconnecting a launcher: {}", e.getMessage());
        connection.close();
        return;
      }
      listNanos = monotonicNanos.getAsLong();
      for (WorkerSession session : admittedSessions) {
        WorkerIdentity identity = session.keyId.identity();
        if (session.keyId.issuerId() == workers.issuerId() && !identity.isResident()) {
          session.isRevoked |= !workers.workerIds().contains(identity.workerId());
        }
      }
      List.copyOf(pendingSessions).forEach(WorkerSession::admitIfValid);
    }

    @Override
    public void onClose() {
      launchers.remove(this);
      delegate.onClose();
    }

    boolean isRunning(WorkerKeyId keyId) {
      return workers.issuerId() == keyId.issuerId()
          && workers.workerIds().contains(keyId.identity().workerId())
          && monotonicNanos.getAsLong() - listNanos < LIST_TIMEOUT_NANOS;
    }
  }
}
