package dev.spillway.worker.table;

import dev.spillway.codec.FormatException;
import dev.spillway.engine.mirror.MirrorRequest;
import dev.spillway.engine.mirror.MirrorResponse;
import dev.spillway.transport.blocking.BlockingConnection;
import dev.spillway.worker.jar.JarDownloader;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Polls one node, and changes to the next if that is silent or has no updates. A version is first
 * needed about 700 ms after a node offers it, so the timeouts leave time for that change.
 */
public final class RemoteFeed implements MirrorKeeper.Feed {
  private static final int RECEIVE_TIMEOUT_MILLIS = MirrorRequest.MAX_WAIT_MILLIS + 250;

  /** Each second brings a version, also of a table without changes. */
  private static final long UPDATE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_200);

  /**
   * A paused node accepts a connection, so the next one is dialed without waiting for a failure.
   */
  private static final long DIAL_INTERVAL_MILLIS = 200;

  private final Supplier<List<String>> nodes;
  private final JarDownloader.Connector connector;
  private final BlockingQueue<BlockingConnection> dialedConnections = new SynchronousQueue<>();
  private final LongPredicate isClusterAccepted;
  private int nodeIndex = ThreadLocalRandom.current().nextInt();
  private @Nullable BlockingConnection connection;
  private long lastUpdateNanos;

  /**
   * Creates a feed without a connection.
   *
   * @param nodes returns internal addresses
   * @param isClusterAccepted tests the cluster id of each response, because a node of another
   *     cluster may have taken an address over
   */
  public RemoteFeed(
      Supplier<List<String>> nodes,
      JarDownloader.Connector connector,
      LongPredicate isClusterAccepted) {
    this.isClusterAccepted = isClusterAccepted;
    this.nodes = nodes;
    this.connector = connector;
  }

  @Override
  public MirrorResponse poll(MirrorRequest request) throws InterruptedException {
    while (true) {
      BlockingConnection current = connection == null ? dialNextNode() : connection;
      connection = null;
      try {
        MirrorResponse response = exchangeMessages(current, request);
        if (response.clusterId() != 0 && !isClusterAccepted.test(response.clusterId())) {
          throw new IOException("the node belongs to cluster " + response.clusterId());
        }
        if (!response.updates().isEmpty()
            || (response.clusterId() != 0 && response.names().isEmpty())) {
          lastUpdateNanos = System.nanoTime();
        }
        if (System.nanoTime() - lastUpdateNanos < UPDATE_TIMEOUT_NANOS) {
          connection = current;
        } else {
          current.close();
        }
        return response;
      } catch (IOException | FormatException e) {
        current.close();
        // A node that closes each connection must not be dialed in a loop.
        Thread.sleep(DIAL_INTERVAL_MILLIS / 10);
      }
    }
  }

  private static MirrorResponse exchangeMessages(BlockingConnection node, MirrorRequest request)
      throws IOException {
    node.setReceiveTimeout(RECEIVE_TIMEOUT_MILLIS);
    node.send(request.encode());
    ByteBuffer message = node.receive();
    if (message == null) {
      throw new EOFException("the node has closed the connection");
    }
    return MirrorResponse.decode(message);
  }

  private BlockingConnection dialNextNode() throws InterruptedException {
    BlockingConnection dialed = null;
    while (dialed == null) {
      List<String> addresses = nodes.get();
      if (!addresses.isEmpty()) {
        String node = addresses.get(Math.floorMod(++nodeIndex, addresses.size()));
        Thread.ofPlatform().daemon().name("mirror-dialer").start(() -> dialNode(node));
      }
      dialed = dialedConnections.poll(DIAL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
    lastUpdateNanos = System.nanoTime();
    return dialed;
  }

  private void dialNode(String node) {
    try {
      BlockingConnection dialed = connector.connect(node);
      if (!dialedConnections.offer(dialed, DIAL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
        dialed.close();
      }
    } catch (IOException | InterruptedException ignored) {
      // Another node is dialed, and the process's other connections report the failure.
    }
  }
}
