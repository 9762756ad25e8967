package dev.spillway.transport.netty;

import dev.spillway.codec.Release;
import dev.spillway.transport.Connection;
import dev.spillway.transport.RemoteProcess;
import dev.spillway.transport.Role;
import dev.spillway.transport.security.ReleaseInfo;
import dev.spillway.transport.security.ReleaseRefusedException;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's connections to the processes that support the cluster's feature level. Methods run
 * on the main loop unless stated otherwise.
 */
public final class ReleaseGate {
  /** A refused node dials again several times a second. */
  private static final long REFUSAL_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Map<Connection, RemoteProcess> processesByConnection = new LinkedHashMap<>();
  private volatile ReleaseInfo ownInfo;
  private volatile @Nullable Refusal lastRefusal;

  private record Refusal(String reason, long timeNanos) {}

  ReleaseGate(Release release) {
    ownInfo = new ReleaseInfo(release, ReleaseInfo.UNKNOWN_LEVEL);
  }

  /**
   * Disconnects the launchers and workers that lack {@code level}. No later message reaches them,
   * so call it before anything is sent at that level.
   */
  public void raiseFeatureLevel(int level) {
    if (level > ownInfo.clusterLevel()) {
      ownInfo = new ReleaseInfo(ownInfo.release(), level);
      processesByConnection.forEach(this::closeIfTooOld);
    }
  }

  /** Returns the connected launchers and workers. */
  public List<RemoteProcess> listProcesses() {
    return processesByConnection.values().stream().distinct().toList();
  }

  /** Returns why another node has just refused this one. Any thread may call. */
  public Optional<String> findRecentRefusalReason() {
    return Optional.ofNullable(lastRefusal)
        .filter(refusal -> System.nanoTime() - refusal.timeNanos < REFUSAL_LIFETIME_NANOS)
        .map(Refusal::reason);
  }

  /** Any thread may call. */
  ReleaseInfo getOwnInfo() {
    return ownInfo;
  }

  /** Any thread may call. */
  void recordRefusal(ReleaseRefusedException cause) {
    lastRefusal = new Refusal(String.valueOf(cause.getMessage()), System.nanoTime());
  }

  /** The level may have risen since the handshake checked it. */
  void addConnection(Connection connection, Channel channel, Role role, Release release) {
    String host = ((InetSocketAddress) channel.remoteAddress()).getHostString();
    RemoteProcess process = new RemoteProcess(role == Role.LAUNCHER, host, release);
    processesByConnection.put(connection, process);
    closeIfTooOld(connection, process);
  }

  void removeConnection(Connection connection) {
    processesByConnection.remove(connection);
  }

  private void closeIfTooOld(Connection connection, RemoteProcess process) {
    if (process.release().maxLevel() < ownInfo.clusterLevel()) {
      connection.close();
    }
  }
}
