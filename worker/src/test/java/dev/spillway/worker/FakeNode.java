package dev.spillway.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.Release;
import dev.spillway.transport.Address;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.netty.NettyTransport;
import dev.spillway.transport.netty.TransportSettings;
import dev.spillway.transport.security.ClusterSecret;
import dev.spillway.worker.process.WorkerCommand;
import dev.spillway.worker.process.WorkerProcess;
import dev.spillway.worker.protocol.RouterMessage;
import dev.spillway.worker.protocol.WorkerMessage;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** A node's internal port, whose workers and launchers a test serves by hand. */
final class FakeNode implements AutoCloseable {
  static final int TIMEOUT_SECONDS = 30;

  private static final ClusterSecret SECRET = ClusterSecret.of(ClusterSecret.generateText());

  final Address address;

  private final NettyTransport transport;
  private final BlockingQueue<Peer> workers = new LinkedBlockingQueue<>();
  private final BlockingQueue<Peer> launchers = new LinkedBlockingQueue<>();

  FakeNode() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address("127.0.0.1", socket.getLocalPort());
    }
    TransportSettings settings =
        new TransportSettings(0, address, address, Release.CURRENT, SECRET, null);
    transport = new NettyTransport(settings, new PrometheusRegistry(), Throwable::printStackTrace);
    transport.bind(
        (connection, _) -> new Peer(connection).addTo(workers),
        connection -> new Peer(connection).addTo(launchers));
  }

  static WorkerCommand createCommand(List<Path> udfJars, Path cacheDirectory) throws IOException {
    return new WorkerCommand(udfJars, cacheDirectory, SECRET, null);
  }

  /** Starts a worker in a process of its own. */
  static Process startWorker(
      WorkerCommand command, long workerId, List<Address> nodes, @Nullable String cpus)
      throws IOException {
    WorkerProcess process = command.startWorkerProcess(1, cpus, _ -> {});
    process.startWorker(workerId, nodes);
    return process.getProcess();
  }

  Peer awaitWorker() throws InterruptedException {
    return take(workers);
  }

  @Nullable Peer pollWorker(long timeoutMillis) throws InterruptedException {
    return workers.poll(timeoutMillis, MILLISECONDS);
  }

  Peer awaitLauncher() throws InterruptedException {
    return take(launchers);
  }

  @Override
  public void close() {
    transport.close();
  }

  private static <T> T take(BlockingQueue<T> queue) throws InterruptedException {
    T element = queue.poll(TIMEOUT_SECONDS, SECONDS);
    assertThat(element).as("an element within %d s", TIMEOUT_SECONDS).isNotNull();
    return element;
  }

  /** One accepted connection. */
  static final class Peer implements ConnectionListener {
    final Connection connection;

    private final BlockingQueue<ByteBuffer> messages = new LinkedBlockingQueue<>();
    private final CountDownLatch closed = new CountDownLatch(1);

    private Peer(Connection connection) {
      this.connection = connection;
    }

    ByteBuffer receive() throws InterruptedException {
      return take(messages);
    }

    /** Skips the reports of a running task, whose number depends on the machine's speed. */
    WorkerMessage receiveWorkerMessage() throws InterruptedException {
      WorkerMessage message = WorkerMessage.decode(receive());
      if (message instanceof WorkerMessage.TaskRunning) {
        // A worker leaves a router that is silent for 3 s.
        connection.send(new RouterMessage.Heartbeat().encode());
        return receiveWorkerMessage();
      }
      return message;
    }

    /** Waits like a live router for a worker that sends no reports, as during a warm-up. */
    WorkerMessage receiveWhileSendingHeartbeats() throws InterruptedException {
      ByteBuffer message = null;
      for (int count = 0; count < TIMEOUT_SECONDS && message == null; count++) {
        connection.send(new RouterMessage.Heartbeat().encode());
        message = messages.poll(1, SECONDS);
      }
      assertThat(message).as("a message within %d s", TIMEOUT_SECONDS).isNotNull();
      return WorkerMessage.decode(message);
    }

    /** Waits for the close, and returns the messages that were not received. */
    List<ByteBuffer> awaitClose() throws InterruptedException {
      assertThat(closed.await(TIMEOUT_SECONDS, SECONDS)).isTrue();
      return List.copyOf(messages);
    }

    @Override
    public void onMessage(ByteBuffer message) {
      messages.add(message);
    }

    @Override
    public void onClose() {
      closed.countDown();
    }

    private Peer addTo(BlockingQueue<Peer> queue) {
      queue.add(this);
      return this;
    }
  }
}
