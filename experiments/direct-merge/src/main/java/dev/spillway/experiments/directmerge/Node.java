package dev.spillway.experiments.directmerge;

import dev.spillway.codec.Release;
import dev.spillway.codec.WireReader;
import dev.spillway.transport.Address;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.transport.ExecutorScheduler;
import dev.spillway.transport.PeerChannel;
import dev.spillway.transport.PeerNetwork;
import dev.spillway.transport.netty.NettyTransport;
import dev.spillway.transport.netty.TransportSettings;
import dev.spillway.transport.security.ClusterSecret;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node with the product's threads: a main loop for the sockets and a thread for the tables. */
final class Node implements ConnectionListener {
  private final ExecutorScheduler compute;
  private final PeerNetwork network;
  private final List<Long> threadIds;
  private volatile @Nullable State state;

  private record State(Round round, NodeTables tables) {}

  Node(int nodeId, List<Address> addresses, ClusterSecret secret) throws IOException {
    Address address = addresses.get(nodeId);
    var transport =
        new NettyTransport(
            new TransportSettings(nodeId, address, address, Release.CURRENT, secret, null),
            new PrometheusRegistry(),
            FanInExperiment::exitWithError);
    compute = ExecutorScheduler.startThread("compute", FanInExperiment::exitWithError);
    network = transport.getPeerNetwork();
    network.listen(PeerChannel.EXCHANGE, transport.getMainLoop(), (_, bytes) -> onMessage(bytes));
    transport.bind((_, _) -> this, _ -> this);
    for (int peerId = 0; peerId < addresses.size(); peerId++) {
      network.setAddress(peerId, addresses.get(peerId));
    }
    threadIds = Stream.of(transport.getMainLoop(), compute).map(Node::getThreadId).toList();
  }

  void startRound(Round round) {
    state = new State(round, new NodeTables(round, network));
  }

  /** Returns the CPU time of both threads, in user and kernel mode. */
  long getCpuNanos() {
    return threadIds.stream()
        .mapToLong(ManagementFactory.getThreadMXBean()::getThreadCpuTime)
        .sum();
  }

  @Override
  public void onMessage(ByteBuffer message) {
    State current = Objects.requireNonNull(state);
    current.round().messageCount.increment();
    current.round().byteCount.add(message.remaining());
    WireReader reader = new WireReader(message);
    MessageType type = reader.readEnum(MessageType.values());
    if (type != MessageType.TASK_DONE) {
      compute.execute(() -> current.tables().addMessage(type, reader));
    }
  }

  @Override
  public void onClose() {}

  private static long getThreadId(Executor executor) {
    return CompletableFuture.supplyAsync(() -> Thread.currentThread().threadId(), executor).join();
  }
}
