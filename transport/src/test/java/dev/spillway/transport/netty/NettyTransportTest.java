package dev.spillway.transport.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.spillway.codec.Release;
import dev.spillway.transport.Address;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.ExecutorScheduler;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerListener;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.Role;
import dev.spillway.transport.Scheduler;
import dev.spillway.transport.WorkerIdentity;
import dev.spillway.transport.WorkerKeyId;
import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.transport.security.TlsSettings;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NettyTransportTest {
  private static final ClusterSecret SECRET = ClusterSecret.of(ClusterSecret.generateText());
  private static final String HOST = "127.0.0.1";

  private final List<AutoCloseable> resources = new ArrayList<>();
  private final BlockingQueue<Throwable> errors = new LinkedBlockingQueue<>();
  private TlsSettings tls;

  @TempDir Path directory;

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
    assertThat(errors).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversMessagesOfAnySizeInOrderOnTheListenersThread(boolean encrypted) throws Exception {
    tls = encrypted ? createTlsSettings(HOST) : null;
    TestNode sender = new TestNode(0, findFreeAddress());
    TestNode receiver = new TestNode(1, findFreeAddress());
    sender.network.setAddress(1, receiver.address);
    SplittableRandom random = new SplittableRandom(1);
    for (PeerChannel channel : PeerChannel.values()) {
      List<ByteBuffer> expected = new ArrayList<>();
      for (int length : new int[] {0, 1, 3, 4096, 9_000_000, 0, 70_000, 5}) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        ByteBuffer message = ByteBuffer.wrap(bytes);
        expected.add(message);
        sender.network.send(
            1, channel, message.slice(0, length / 3), message.duplicate().position(length / 3));
      }
      for (ByteBuffer message : expected) {
        Received received = receiver.messages.take();
        assertThat(received.senderId).isZero();
        assertThat(received.message.mismatch(message)).isEqualTo(-1);
        assertThat(received.threadName).startsWith(TestNode.getThreadName(channel));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SEQUENCER", "PROPOSALS", "CHUNKS", "INPUT_COPIES", "INPUT_RECEIPTS"})
  void sendsWhileBothLoopsAreBlocked(PeerChannel channel) throws Exception {
    TestNode sender = new TestNode(0, findFreeAddress());
    TestNode receiver = new TestNode(1, findFreeAddress());
    sender.network.setAddress(1, receiver.address);
    sender.network.send(1, channel, encodeText("connect"));
    receiver.messages.take();
    List<Scheduler> loops = List.of(sender.transport.getMainLoop(), sender.secondLoop);
    int sendingIndex =
        channel == PeerChannel.SEQUENCER || channel == PeerChannel.INPUT_RECEIPTS ? 1 : 0;
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    CompletableFuture<Void> received = new CompletableFuture<>();

    loops
        .get(1 - sendingIndex)
        .execute(
            () -> {
              blocked.complete(null);
              received.join();
            });
    blocked.join();
    loops
        .get(sendingIndex)
        .execute(
            () -> {
              sender.network.send(1, channel, encodeText("urgent"));
              received.join();
            });
    Received message = receiver.messages.poll(10, TimeUnit.SECONDS);
    received.complete(null);

    assertThat(message).extracting(Received::message).isEqualTo(encodeText("urgent"));
  }

  @Test
  void sendsToAnAddressWithoutKnowingItsNode() throws Exception {
    TestNode joining = new TestNode(7, findFreeAddress());
    TestNode member = new TestNode(0, findFreeAddress());

    joining.network.sendToAddress(member.address, encodeText("join"));

    Received received = member.messages.take();
    assertThat(received.senderId).isEqualTo(7);
    assertThat(received.message).isEqualTo(encodeText("join"));
  }

  @Test
  void secondNodeWithTheSameIdNeitherMovesNorDisconnectsAPeer() throws Exception {
    TestNode observer = new TestNode(0, findFreeAddress());
    TestNode peer = new TestNode(1, findFreeAddress());
    TestNode duplicate = new TestNode(1, findFreeAddress());
    observer.network.setAddress(1, peer.address);
    for (TestNode sender : List.of(peer, duplicate)) {
      sender.network.setAddress(0, observer.address);
      sender.network.send(0, PeerChannel.CONSENSUS, encodeText("hello"));
      observer.messages.take();
    }

    duplicate.transport.close();
    observer.network.send(1, PeerChannel.SEQUENCER, encodeText("entry"));

    assertThat(observer.disconnectedNodeIds.poll(400, TimeUnit.MILLISECONDS)).isNull();
    assertThat(peer.messages.take().message).isEqualTo(encodeText("entry"));
  }

  @Test
  void deliversToItself() throws Exception {
    TestNode node = new TestNode(3, findFreeAddress());
    node.network.send(3, PeerChannel.EXCHANGE, encodeText("one "), encodeText("two"));
    assertThat(node.messages.take().message).isEqualTo(encodeText("one two"));
  }

  @Test
  void reportsAnExitOnlyIfThePeerNoLongerListens() throws Exception {
    TestNode observer = new TestNode(0, findFreeAddress());
    TestNode peer = new TestNode(1, findFreeAddress());
    peer.network.setAddress(0, observer.address);
    peer.network.send(0, PeerChannel.CONSENSUS, encodeText("hello"));
    observer.messages.take();

    // A change of address closes the peer's connections.
    peer.network.setAddress(0, findFreeAddress());
    assertThat(observer.disconnectedNodeIds.take()).isEqualTo(1);
    assertThat(observer.exitedNodeIds.poll(400, TimeUnit.MILLISECONDS)).isNull();

    peer.network.setAddress(0, observer.address);
    do {
      peer.network.send(0, PeerChannel.CONSENSUS, encodeText("again"));
    } while (observer.messages.poll(20, TimeUnit.MILLISECONDS) == null);
    peer.transport.close();
    assertThat(observer.exitedNodeIds.take()).isEqualTo(1);
  }

  @Test
  void reportsADisconnectAndReconnectsAfterARestart() throws Exception {
    TestNode stable = new TestNode(0, findFreeAddress());
    TestNode first = new TestNode(1, findFreeAddress());
    first.network.setAddress(0, stable.address);
    stable.network.setAddress(1, first.address);
    first.network.send(0, PeerChannel.CHUNKS, encodeText("hello"));
    stable.messages.take();
    stable.network.send(1, PeerChannel.CHUNKS, encodeText("before"));
    first.messages.take();

    first.transport.close();
    assertThat(stable.disconnectedNodeIds.take()).isEqualTo(1);
    TestNode second = new TestNode(1, first.address);

    Received received = null;
    while (received == null) {
      stable.network.send(1, PeerChannel.CHUNKS, encodeText("after"));
      received = second.messages.poll(20, TimeUnit.MILLISECONDS);
    }
    assertThat(received.message).isEqualTo(encodeText("after"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exchangesMessagesWithAWorker(boolean encrypted) throws Exception {
    tls = encrypted ? createTlsSettings(HOST) : null;
    TestNode node = new TestNode(0, findFreeAddress());
    try (BlockingConnection worker = connectWorker(node, SECRET)) {
      ByteBuffer large = ByteBuffer.allocate(5_000_000).putInt(4_000_000, 42);
      worker.send(encodeText("a"), encodeText("b").asReadOnlyBuffer());
      worker.send(large);
      assertThat(node.workers.messages.take()).isEqualTo(encodeText("ab"));
      assertThat(node.workers.messages.take().mismatch(large)).isEqualTo(-1);

      Connection connection = node.workerConnections.take();
      connection.send(large);
      assertThat(worker.receive().mismatch(large)).isEqualTo(-1);
      connection.send(encodeText("last"));
      connection.close();
      assertThat(worker.receive()).isEqualTo(encodeText("last"));
      assertThat(worker.receive()).isNull();
      assertThat(node.workers.closes.take()).isTrue();
    }
  }

  @Test
  void closesTheConnectionOfAWorkerThatStopsReading() throws Exception {
    TestNode node = new TestNode(0, findFreeAddress());
    resources.add(connectWorker(node, SECRET));
    Connection connection = node.workerConnections.take();
    ByteBuffer megabyte = ByteBuffer.allocate(1 << 20);
    for (long sentBytes = 0; sentBytes < 2L * SendQueue.MAX_QUEUED_BYTES; sentBytes += 1 << 20) {
      connection.send(megabyte);
    }
    assertThat(node.workers.closes.take()).isTrue();
  }

  @Test
  void refusesAWorkerOfAnotherCluster() throws Exception {
    TestNode node = new TestNode(0, findFreeAddress());
    assertThatThrownBy(() -> connectWorker(node, ClusterSecret.LOOPBACK_DEFAULT))
        .hasMessageContaining("cluster secrets differ");
    assertThat(node.workerConnections).isEmpty();
  }

  @Test
  void refusesTheKeyOfAnotherCertificate() throws Exception {
    String oldKey = Files.readString(createTlsSettings(HOST).keyFile());
    TlsSettings rotated = createTlsSettings(HOST);
    Files.writeString(rotated.keyFile(), oldKey);

    assertThatThrownBy(rotated::createServerContext).hasMessageContaining("does not match");
  }

  @Test
  void refusesACertificateForAnotherHost() throws Exception {
    tls = createTlsSettings("127.0.0.2");
    TestNode node = new TestNode(0, findFreeAddress());
    assertThatThrownBy(() -> connectWorker(node, SECRET)).isInstanceOf(SSLException.class);
  }

  @Test
  void closesAConnectionThatDeclaresALargeFrameBeforeAuthentication() throws Exception {
    TestNode node = new TestNode(0, findFreeAddress());
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), node.address.port())) {
      socket.setSoTimeout(5_000);
      new DataOutputStream(socket.getOutputStream()).writeInt(100_000_000);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void passesALauncherToItsOwnAcceptor() throws Exception {
    TestNode node = new TestNode(0, findFreeAddress());
    try (BlockingConnection launcher =
        BlockingConnection.connect(node.address, SECRET.getCredential(Role.LAUNCHER), null)) {
      launcher.send(encodeText("capacity"));
      assertThat(node.launchers.messages.take()).isEqualTo(encodeText("capacity"));
      assertThat(node.workerConnections).isEmpty();
    }
  }

  @Test
  void passesAnExceptionOfATaskToTheErrorHandler() throws Exception {
    IllegalStateException error = new IllegalStateException("broken invariant");
    Runnable task =
        () -> {
          throw error;
        };
    new TestNode(0, findFreeAddress()).transport.getMainLoop().schedule(1, task);
    assertThat(errors.take()).isSameAs(error);
  }

  private BlockingConnection connectWorker(TestNode node, ClusterSecret secret) throws IOException {
    return BlockingConnection.connect(
        node.address,
        secret.createWorkerCredential(new WorkerKeyId(0, new WorkerIdentity(1, false))),
        getCaFile());
  }

  private Path getCaFile() {
    return tls == null ? null : tls.caFile();
  }

  private TlsSettings createTlsSettings(String host) throws Exception {
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    X509Bundle server =
        new CertificateBuilder().subject("CN=node").addSanIpAddress(host).buildIssuedBy(authority);
    return new TlsSettings(
        Files.writeString(directory.resolve("node.pem"), server.getCertificatePEM()),
        Files.writeString(directory.resolve("node.key"), server.getPrivateKeyPEM()),
        Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM()));
  }

  private static ByteBuffer encodeText(String text) {
    return UTF_8.encode(text);
  }

  static Address findFreeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new Address(HOST, socket.getLocalPort());
    }
  }

  private record Received(int senderId, ByteBuffer message, String threadName) {}

  private static final class Recorder implements ConnectionListener {
    final BlockingQueue<ByteBuffer> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<Boolean> closes = new LinkedBlockingQueue<>();

    @Override
    public void onMessage(ByteBuffer message) {
      messages.add(message);
    }

    @Override
    public void onClose() {
      closes.add(true);
    }
  }

  /** Listens on each kind of scheduler: the main loop, another event loop and a plain thread. */
  private final class TestNode implements PeerListener {
    final Address address;
    final NettyTransport transport;
    final PeerNetwork network;
    final BlockingQueue<Received> messages = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> disconnectedNodeIds = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> exitedNodeIds = new LinkedBlockingQueue<>();
    final BlockingQueue<Connection> workerConnections = new LinkedBlockingQueue<>();
    final Scheduler secondLoop;
    final Recorder workers = new Recorder();
    final Recorder launchers = new Recorder();

    TestNode(int nodeId, Address address) throws IOException {
      this.address = address;
      transport =
          new NettyTransport(
              new TransportSettings(nodeId, address, address, Release.CURRENT, SECRET, tls),
              new PrometheusRegistry(),
              errors::add);
      resources.add(transport);
      ExecutorScheduler thread = ExecutorScheduler.startThread("plain", errors::add);
      resources.add(thread.getExecutor());
      network = transport.getPeerNetwork();
      secondLoop = transport.startLoop("second-loop");
      network.listen(PeerChannel.CONSENSUS, secondLoop, this);
      network.listen(PeerChannel.PROPOSALS, secondLoop, this);
      network.listen(PeerChannel.SEQUENCER, transport.getMainLoop(), this);
      network.listen(PeerChannel.CHUNKS, transport.getMainLoop(), this);
      network.listen(PeerChannel.RESULT_CHUNKS, transport.getMainLoop(), this);
      network.listen(PeerChannel.INPUT_COPIES, secondLoop, this);
      network.listen(PeerChannel.RESULT_COPIES, secondLoop, this);
      network.listen(PeerChannel.INPUT_RECEIPTS, transport.getMainLoop(), this);
      network.listen(PeerChannel.RESULT_RECEIPTS, transport.getMainLoop(), this);
      network.listen(PeerChannel.BACKUP, transport.getMainLoop(), this);
      network.listen(PeerChannel.EXCHANGE, thread, this);
      transport.bind(
          (connection, _) -> {
            workerConnections.add(connection);
            return workers;
          },
          connection -> launchers);
    }

    static String getThreadName(PeerChannel channel) {
      return switch (channel) {
        case CONSENSUS, PROPOSALS, INPUT_COPIES, RESULT_COPIES -> "second-loop";
        case EXCHANGE -> "plain";
        default -> "main-loop";
      };
    }

    @Override
    public void onMessage(int senderId, ByteBuffer message) {
      messages.add(new Received(senderId, message, Thread.currentThread().getName()));
    }

    @Override
    public void onDisconnect(int nodeId) {
      disconnectedNodeIds.add(nodeId);
    }

    @Override
    public void onExit(int nodeId) {
      exitedNodeIds.add(nodeId);
    }
  }
}
