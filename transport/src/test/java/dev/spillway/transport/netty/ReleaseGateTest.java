package dev.spillway.transport.netty;

import static dev.spillway.transport.netty.NettyTransportTest.findFreeAddress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.codec.Release;
import dev.spillway.transport.Address;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.RemoteProcess;
import dev.spillway.transport.Role;
import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.transport.security.ReleaseRefusedException;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleaseGateTest {
  private static final ClusterSecret SECRET = ClusterSecret.of(ClusterSecret.generateText());
  private static final int NEXT_LEVEL = Release.CURRENT.maxLevel() + 1;
  private static final Release NEXT_RELEASE =
      new Release("next", Release.CURRENT.minLevel(), NEXT_LEVEL);

  private final CompletableFuture<Connection> accepted = new CompletableFuture<>();

  @Test
  void olderLauncherGetsNoMessageOfTheNewLevelAndIsThenRefused() throws IOException {
    Address address = findFreeAddress();
    try (NettyTransport node = startNode(0, address, NEXT_RELEASE);
        BlockingConnection launcher = connectLauncher(address)) {
      ReleaseGate gate = node.getReleaseGate();
      Connection connection = accepted.join();
      assertThat(CompletableFuture.supplyAsync(gate::listProcesses, node.getMainLoop()).join())
          .containsExactly(new RemoteProcess(/* isLauncher= */ true, "127.0.0.1", Release.CURRENT));

      node.getMainLoop()
          .execute(
              () -> {
                gate.raiseFeatureLevel(NEXT_LEVEL);
                connection.send(ByteBuffer.allocate(1));
              });

      assertThat(launcher.receive()).isNull();
      assertThatThrownBy(() -> connectLauncher(address).close())
          .isInstanceOf(ReleaseRefusedException.class)
          .hasMessageContaining("the cluster is at feature level " + NEXT_LEVEL);
    }
  }

  @Test
  void olderNodeLearnsWhyItIsRefused() throws IOException, InterruptedException {
    Address address = findFreeAddress();
    try (NettyTransport newer = startNode(0, address, NEXT_RELEASE);
        NettyTransport older = startNode(1, findFreeAddress(), Release.CURRENT)) {
      CompletableFuture.runAsync(
              () -> newer.getReleaseGate().raiseFeatureLevel(NEXT_LEVEL), newer.getMainLoop())
          .join();
      older.getPeerNetwork().setAddress(0, address);

      while (older.getReleaseGate().findRecentRefusalReason().isEmpty()) {
        older.getPeerNetwork().connect(0, PeerChannel.CONSENSUS);
        Thread.sleep(10);
      }

      assertThat(older.getReleaseGate().findRecentRefusalReason())
          .isEqualTo(Release.CURRENT.findRefusalReason(NEXT_LEVEL));
    }
  }

  private NettyTransport startNode(int nodeId, Address address, Release release)
      throws IOException {
    NettyTransport transport =
        new NettyTransport(
            new TransportSettings(nodeId, address, address, release, SECRET, null),
            new PrometheusRegistry(),
            accepted::completeExceptionally);
    transport.bind((connection, _) -> acceptConnection(connection), this::acceptConnection);
    return transport;
  }

  private ConnectionListener acceptConnection(Connection connection) {
    accepted.complete(connection);
    return new WorkerKeyTest.IdleListener();
  }

  private static BlockingConnection connectLauncher(Address address) throws IOException {
    return BlockingConnection.connect(address, SECRET.getCredential(Role.LAUNCHER), null);
  }
}
