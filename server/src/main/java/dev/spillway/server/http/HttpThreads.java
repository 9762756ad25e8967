package dev.spillway.server.http;

import dev.spillway.transport.netty.EventLoops;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * The endpoint's threads; none is shared with the rest of the node. A connection has at most one
 * task in any pool, so the connection limit bounds every queue.
 */
final class HttpThreads implements AutoCloseable {
  /** A busy event loop would let the backlog overflow when many clients connect at once. */
  final EventLoopGroup acceptor = EventLoops.createGroup("http-accept", 1);

  final EventLoopGroup eventLoops;
  final ExecutorService ingestEncoders;
  final ExecutorService recentWindowEncoders;
  final ExecutorService backgroundEncoder;
  final ExecutorService sortThread;
  final ExecutorService tlsHandshakes;

  /** Never rejects, because the node's publish listener outlives the endpoint. */
  final Executor virtualThreads = task -> Thread.ofVirtual().name("http-request").start(task);

  HttpThreads(int threadCount) {
    eventLoops = EventLoops.createGroup("http-io", threadCount);
    int encoderCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 4);
    ingestEncoders = createPool("http-ingest", encoderCount);
    recentWindowEncoders = createPool("http-windows", encoderCount);
    backgroundEncoder = createPool("http-background", 1);
    sortThread = createPool("http-sort", 1);
    tlsHandshakes = createPool("http-tls", encoderCount);
  }

  private static ExecutorService createPool(String name, int threadCount) {
    return Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory(name, true));
  }

  /** Closes every connection, which also ends the virtual thread that writes to it. */
  @Override
  public void close() {
    acceptor.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    List.of(ingestEncoders, recentWindowEncoders, backgroundEncoder, sortThread, tlsHandshakes)
        .forEach(ExecutorService::shutdownNow);
  }
}
