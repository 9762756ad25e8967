package dev.spillway.dataflow.routing.scaling;

import static dev.spillway.dataflow.runtime.Nanos.SECOND;

import dev.spillway.codec.FormatException;
import dev.spillway.transport.Clock;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.worker.protocol.CpuSet;
import dev.spillway.worker.protocol.LauncherReport;
import dev.spillway.worker.protocol.LauncherRequest;
import dev.spillway.worker.protocol.StartTimeouts;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A launcher process that has dialed this node. */
public final class RemoteLauncher implements WorkerLauncher, ConnectionListener {
  private static final Logger LOG = LoggerFactory.getLogger(RemoteLauncher.class);

  /** Launchers report twice a second. */
  private static final long REPORT_TIMEOUT_NANOS = 2 * SECOND;

  private static final long CONNECTION_TIMEOUT_NANOS = 30 * SECOND;

  private final Connection connection;
  private final Clock clock;
  private final LongConsumer endListener;
  private LauncherRequest.@Nullable Configure sentConfiguration;
  private long lastReportNanos;
  private long lastHeartbeatNanos;
  private long lastFailedCallNanos;
  private String zone = "";
  private StartTimeouts startTimeouts = StartTimeouts.DEFAULT;
  private boolean needsOwnedWorkers;
  private List<Long> sentWorkerIds = List.of();
  private CpuSet cpus = CpuSet.UNKNOWN;
  private long id;
  private int coreCount;
  private int freeSlotCount;
  private boolean isClosed;

  /** Passes the id of each worker that was refused or has exited to {@code endListener}. */
  public RemoteLauncher(Connection connection, Clock clock, LongConsumer endListener) {
    this.connection = connection;
    this.clock = clock;
    this.endListener = endListener;
    lastReportNanos = clock.getMonotonicNanos();
    lastHeartbeatNanos = lastReportNanos;
    lastFailedCallNanos = lastReportNanos - SECOND;
  }

  public boolean isClosed() {
    return isClosed;
  }

  /**
   * Sends {@code configuration} or the ids of the own workers if they are new, or a heartbeat.
   *
   * @param ownedWorkerIds null while this node is not a member, and its workers move to others
   */
  @SuppressWarnings("ReferenceEquality")
  public // The router creates a new object for each change.
  void maintain(LauncherRequest.Configure configuration, @Nullable List<Long> ownedWorkerIds) {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - lastReportNanos > CONNECTION_TIMEOUT_NANOS) {
      connection.close();
    } else if (configuration != sentConfiguration) {
      sentConfiguration = configuration;
      connection.send(configuration.encode());
    } else if (needsOwnedWorkers && ownedWorkerIds != null) {
      if (!ownedWorkerIds.equals(sentWorkerIds) || nowNanos - lastHeartbeatNanos >= SECOND) {
        sentWorkerIds = ownedWorkerIds;
        lastHeartbeatNanos = nowNanos;
        connection.send(new LauncherRequest.OwnedWorkers(ownedWorkerIds).encode());
      }
    } else if (nowNanos - lastHeartbeatNanos >= SECOND) {
      lastHeartbeatNanos = nowNanos;
      connection.send(new LauncherRequest.Heartbeat().encode());
    }
  }

  /** Tells the launcher that a UDF has thrown, at most once per second. */
  public void reportFailedCall() {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - lastFailedCallNanos >= SECOND) {
      lastFailedCallNanos = nowNanos;
      connection.send(new LauncherRequest.CallFailed().encode());
    }
  }

  @Override
  public String getZone() {
    return zone;
  }

  @Override
  public StartTimeouts getStartTimeouts() {
    return startTimeouts;
  }

  @Override
  public CpuSet getCpus() {
    return cpus;
  }

  @Override
  public long getId() {
    return id;
  }

  @Override
  public int getCoreCount() {
    return coreCount;
  }

  @Override
  public int getFreeSlotCount() {
    boolean isSilent = clock.getMonotonicNanos() - lastReportNanos > REPORT_TIMEOUT_NANOS;
    return isClosed || isSilent ? 0 : freeSlotCount;
  }

  @Override
  public void launchWorkers(List<Long> workerIds) {
    freeSlotCount -= workerIds.size();
    connection.send(new LauncherRequest.Launch(workerIds).encode());
  }

  @Override
  public void killWorker(long workerId) {
    connection.send(new LauncherRequest.Kill(workerId).encode());
  }

  @Override
  public void onMessage(ByteBuffer message) {
    try {
      LauncherReport report = LauncherReport.decode(message);
      lastReportNanos = clock.getMonotonicNanos();
      zone = report.zone();
      startTimeouts = report.startTimeouts();
      needsOwnedWorkers = report.needsOwnedWorkers();
      cpus = report.cpus();
      id = report.launcherId();
      coreCount = report.coreCount();
      freeSlotCount = report.freeSlotCount();
      report.endedWorkerIds().forEach(endListener::accept);
    } catch (FormatException e) {
      LOG.warn("Disconnecting a launcher: {}", e.getMessage());
      connection.close();
    }
  }

  @Override
  public void onClose() {
    isClosed = true;
  }
}
