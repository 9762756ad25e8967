package dev.spillway.server.catalog;

import dev.spillway.codec.FormatException;
import dev.spillway.dataflow.table.MirrorFeed;
import dev.spillway.engine.mirror.MirrorRequest;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.transport.Connection;
import dev.spillway.transport.ConnectionListener;
import dev.spillway.worker.protocol.JarRequest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a connection of an executor or a launcher if its first message is a {@link JarRequest},
 * and otherwise passes it to the feed of joined tables or to the router. Main loop only.
 */
public final class JarServer implements ConnectionListener {
  private static final Logger LOG = LoggerFactory.getLogger(JarServer.class);

  private final ReplicatedLog log;
  private final Connection connection;
  private final Supplier<ConnectionListener> routerAcceptor;
  private final MirrorFeed mirrors;
  private @Nullable ConnectionListener delegate;

  public JarServer(
      ReplicatedLog log,
      MirrorFeed mirrors,
      Connection connection,
      Supplier<ConnectionListener> routerAcceptor) {
    this.mirrors = mirrors;
    this.log = log;
    this.connection = connection;
    this.routerAcceptor = routerAcceptor;
  }

  static CompletableFuture<ByteBuffer> readChunk(ReplicatedLog log, JarRequest request) {
    List<Long> chunkIds = log.getState().getJars().findChunkIds(request.hash()).orElse(null);
    if (chunkIds == null) {
      return CompletableFuture.failedFuture(
          new NoSuchElementException("the cluster has no jar " + request.hash()));
    }
    return request.chunkIndex() < chunkIds.size()
        ? log.readChunk(chunkIds.get(request.chunkIndex())).thenApply(ByteBuffer::slice)
        : CompletableFuture.completedFuture(ByteBuffer.allocate(0));
  }

  @Override
  public void onMessage(ByteBuffer message) {
    if (delegate == null && JarRequest.isJarRequest(message)) {
      sendChunk(message);
      return;
    }
    if (delegate == null) {
      delegate =
          MirrorRequest.isMirrorRequest(message)
              ? mirrors.acceptFollower(connection)
              : routerAcceptor.get();
    }
    delegate.onMessage(message);
  }

  @Override
  public void onClose() {
    if (delegate != null) {
      delegate.onClose();
    }
  }

  private void sendChunk(ByteBuffer message) {
    try {
      var _ =
          readChunk(log, JarRequest.decode(message))
              .thenAccept(connection::send)
              .exceptionally(this::refuseRequest);
    } catch (FormatException e) {
      refuseRequest(e);
    }
  }

  private @Nullable Void refuseRequest(Throwable cause) {
    LOG.warn("Cannot send a UDF jar: {}", cause.getMessage());
    connection.close();
    return null;
  }
}
