package dev.spillway.server.kafka.wire;

import dev.spillway.server.api.StallDetector;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelProgressiveFuture;
import io.netty.channel.ChannelProgressiveFutureListener;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the requests of one connection and sends the responses in request order.
 *
 * <p>Produce requests are pipelined: the next one starts without waiting for a commit. Any other
 * request runs alone, which orders its effects and bounds the size of pending responses. While a
 * frame cannot start, the socket is not read.
 */
final class ClientConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  /** librdkafka sends one partition per request and up to five requests per partition. */
  private static final int MAX_PIPELINED_REQUESTS = 1024;

  /** A producer with {@code acks=0} waits for no response, so only this bounds its requests. */
  private static final int MAX_UNACKNOWLEDGED_BYTES = 1 << 20;

  private static final int MAX_UNAUTHENTICATED_FRAME_BYTES = 4096;

  /** One such frame per connection needs no free memory, so producers cannot delay a Fetch. */
  private static final int MAX_EXEMPT_FRAME_BYTES = 2048;

  /** Less input than this is no progress, so that a trickle cannot keep a large reservation. */
  private static final int MIN_READ_PROGRESS_BYTES = 16 << 10;

  /** The requests of one operation follow each other more closely. */
  private static final Duration MIN_QUIET_TIME = Duration.ofMillis(200);

  private static final Set<ApiKeys> WRITING_APIS =
      EnumSet.of(ApiKeys.PRODUCE, ApiKeys.OFFSET_COMMIT, ApiKeys.DELETE_GROUPS);

  private static final Set<ApiKeys> GROUP_ADMIN_APIS =
      EnumSet.of(
          ApiKeys.OFFSET_COMMIT,
          ApiKeys.OFFSET_FETCH,
          ApiKeys.DELETE_GROUPS,
          ApiKeys.DESCRIBE_GROUPS,
          ApiKeys.LIST_GROUPS);

  /** An admin client sends none of these. */
  private static final Set<ApiKeys> NON_ADMIN_APIS =
      EnumSet.of(
          ApiKeys.PRODUCE,
          ApiKeys.INIT_PRODUCER_ID,
          ApiKeys.FETCH,
          ApiKeys.JOIN_GROUP,
          ApiKeys.HEARTBEAT);

  /** {@code parsedBytes} is what the request holds of {@link ParsedMemory}. */
  private record Exchange(
      Request request, long parsedBytes, CompletableFuture<? extends ApiMessage> response) {}

  private final Channel channel;
  private final ClientSession session;
  private final ApiHandler handler;
  private final ConnectionSet connections;
  private final ConnectionLimits limits;
  private final ParsedMemory parsedMemory;
  private final FrameReader frames = new FrameReader(this::admitFrame);
  private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>();
  private final AtomicBoolean writeScheduled = new AtomicBoolean();
  private final Runnable writeTask = this::writeResponses;
  private final long openedNanos = System.nanoTime();
  private long frameStartNanos = openedNanos;
  private long writeProgressNanos = openedNanos;
  private long readProgressNanos = openedNanos;
  private long bytesSinceReadProgress;
  private int awaitedFrameLength;
  private long unsentBytes;
  private long unacknowledgedBytes;
  private boolean hasInputEnded;
  private boolean waitingForMemory;
  private boolean closing;
  private boolean mayBeAdminClient = true;
  private boolean hasAccessedGroups;
  private boolean isRetired;

  /** Present while a complete frame waits for {@link ParsedMemory}. */
  private @Nullable CompletableFuture<Void> parseGrant;

  ClientConnection(
      Channel channel,
      ClientSession session,
      ApiHandler handler,
      ConnectionSet connections,
      ConnectionLimits limits,
      ParsedMemory parsedMemory) {
    this.channel = channel;
    this.session = session;
    this.handler = handler;
    this.connections = connections;
    this.limits = limits;
    this.parsedMemory = parsedMemory;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    connections.add(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    if (closing) {
      bytes.release();
      return;
    }
    bytesSinceReadProgress += bytes.readableBytes();
    if (bytesSinceReadProgress >= MIN_READ_PROGRESS_BYTES) {
      bytesSinceReadProgress = 0;
      readProgressNanos = System.nanoTime();
    }
    frames.addInput(bytes);
    startRequests();
  }

  /** A producer with {@code acks=0} disconnects before its last requests have run. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      hasInputEnded = true;
      startRequests();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      scheduleWrite();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeAfterFailure(cause);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closing = true;
    connections.remove(this);
    long reservedBytes = frames.getPartialFrameLength();
    frames.releaseBuffers();
    for (Exchange exchange : exchanges) {
      reservedBytes += releaseExchange(exchange);
      exchange.response().cancel(false);
    }
    exchanges.clear();
    if (parseGrant != null) {
      parseGrant.cancel(false);
    }
    connections.releaseRequestBytes(reservedBytes);
  }

  void resumeAfterMemoryWait() {
    waitingForMemory = false;
    startRequests();
  }

  int getAwaitedFrameLength() {
    return awaitedFrameLength;
  }

  /** Returns the length of incomplete or refused frames without progress for {@code timeout}. */
  long getStalledFrameLength(long nowNanos, Duration timeout) {
    long stalledNanos = Math.min(nowNanos - frameStartNanos, nowNanos - readProgressNanos);
    long refusedBytes = session.isInputPaused() ? unacknowledgedBytes : 0;
    return stalledNanos > timeout.toNanos() ? frames.getPartialFrameLength() + refusedBytes : 0;
  }

  void closeIfExpired(long nowNanos, Duration writeTimeout) {
    long stallTimeoutNanos = limits.stallTimeout().toNanos();
    if (!session.isAuthenticated() && nowNanos - openedNanos > stallTimeoutNanos) {
      close("authentication timed out");
    } else if (frames.getPartialFrameLength() > 0
        && nowNanos - frameStartNanos > stallTimeoutNanos) {
      close("a request frame stayed incomplete");
    } else if (unsentBytes > 0 && nowNanos - writeProgressNanos > writeTimeout.toNanos()) {
      abort("the client does not read its responses");
    } else if (exchanges.isEmpty() && nowNanos - frameStartNanos > limits.idleTimeout().toNanos()) {
      close("the connection is idle");
    } else if (isRetired && hasAccessedGroups && mayBeAdminClient && isQuiet(nowNanos)) {
      close("the connection can no longer change all groups of this node");
    }
  }

  /** Other clients retry NOT_COORDINATOR on a new connection by themselves. */
  void retireIfOpenedBefore(long timeNanos) {
    isRetired |= session.isLibrdkafka() && openedNanos - timeNanos < 0;
  }

  private boolean isQuiet(long nowNanos) {
    return exchanges.isEmpty()
        && unsentBytes == 0
        && nowNanos - frameStartNanos > MIN_QUIET_TIME.toNanos();
  }

  /** A reset frees the unsent bytes, which a normal close, and a TLS handler, would keep. */
  void abort(String reason) {
    LOG.debug("Resetting Kafka connection from {}: {}", channel.remoteAddress(), reason);
    closing = true;
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      var _ = channel.pipeline().firstContext().close();
    }
  }

  void close(String reason) {
    LOG.debug("Closing Kafka connection from {}: {}", channel.remoteAddress(), reason);
    closing = true;
    var _ = channel.close();
  }

  private void closeAfterFailure(Throwable failure) {
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    if (!(cause instanceof IOException)) {
      LOG.warn("Closing Kafka connection from {}: {}", channel.remoteAddress(), cause.toString());
    }
    close(cause.toString());
  }

  private boolean admitFrame(int length) {
    Exchange last = exchanges.peekLast();
    if (waitingForMemory
        || parseGrant != null
        || !channel.isWritable()
        || session.isInputPaused()
        || unacknowledgedBytes >= MAX_UNACKNOWLEDGED_BYTES
        || exchanges.size() >= MAX_PIPELINED_REQUESTS
        || (last != null && last.request().getApiKey() != ApiKeys.PRODUCE)) {
      return false;
    }
    int maxLength =
        session.isAuthenticated() ? limits.maxFrameBytes() : MAX_UNAUTHENTICATED_FRAME_BYTES;
    if (length <= 0 || length > maxLength) {
      throw new InvalidRequestException(
          "request length %d is not between 1 and %d bytes".formatted(length, maxLength));
    }
    if (!connections.hasRequestMemory() && (last != null || length > MAX_EXEMPT_FRAME_BYTES)) {
      waitingForMemory = true;
      awaitedFrameLength = length;
      connections.awaitRequestBytes(this);
      return false;
    }
    connections.reserveRequestBytes(length);
    frameStartNanos = System.nanoTime();
    return true;
  }

  private void startRequests() {
    try {
      ByteBuffer frame;
      while (!closing && (frame = frames.readFrame()) != null) {
        var tokenHandler = session.findSaslTokenHandler();
        if (tokenHandler == null) {
          admitRequest(frame);
        } else {
          answerSaslToken(frame, tokenHandler);
        }
      }
      channel.config().setAutoRead(!frames.hasUnreadInput());
      reportBufferedBytes();
      if (hasInputEnded && exchanges.isEmpty() && !waitingForMemory && parseGrant == null) {
        close("the client has disconnected");
      }
    } catch (RuntimeException e) {
      closeAfterFailure(e);
    }
  }

  private void reportBufferedBytes() {
    connections.setBufferedBytes(
        this, channel.isActive() ? unsentBytes + frames.getBufferedBytes() : 0);
  }

  private void answerSaslToken(ByteBuffer frame, Function<byte[], Optional<byte[]>> tokenHandler) {
    connections.releaseRequestBytes(frame.capacity());
    tokenHandler
        .apply(Utils.toArray(frame))
        .ifPresentOrElse(
            answer -> {
              writeFrame(Unpooled.buffer().writeInt(answer.length).writeBytes(answer));
              channel.flush();
            },
            () -> close("authentication failed"));
  }

  private void admitRequest(ByteBuffer frame) {
    Request request;
    long parsedBytes;
    try {
      request = new Request(frame, session);
      boolean isExempt = exchanges.isEmpty() && frame.capacity() <= MAX_EXEMPT_FRAME_BYTES;
      parsedBytes = isExempt ? 0 : ParsedMemory.estimateBytes(request);
    } catch (RuntimeException e) {
      connections.releaseRequestBytes(frame.capacity());
      throw e;
    }
    if (parsedBytes == 0 || parsedMemory.getPool(request).tryAcquire(parsedBytes)) {
      startRequest(request, parsedBytes);
      return;
    }
    parseGrant = parsedMemory.getPool(request).acquire(parsedBytes);
    var _ =
        parseGrant.whenCompleteAsync(
            (_, cancellation) -> resumeRequest(request, cancellation == null ? parsedBytes : 0),
            channel.eventLoop());
  }

  private void resumeRequest(Request request, long parsedBytes) {
    parseGrant = null;
    if (closing) {
      releaseRequest(request, parsedBytes);
      return;
    }
    try {
      startRequest(request, parsedBytes);
    } catch (RuntimeException e) {
      closeAfterFailure(e);
    }
    startRequests();
  }

  private void startRequest(Request request, long parsedBytes) {
    Exchange exchange;
    try {
      if (WRITING_APIS.contains(request.getApiKey()) && StallDetector.isStale(channel)) {
        throw new InvalidRequestException(
            request.getApiKey().name + " may have waited through a pause of this node");
      }
      exchange = new Exchange(request, parsedBytes, handler.handle(request));
    } catch (RuntimeException e) {
      releaseRequest(request, parsedBytes);
      throw e;
    }
    connections.reserveRequestBytes(request.getDerivedBytes());
    if (!request.isResponseExpected()) {
      unacknowledgedBytes += request.getFrameLength();
      channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    }
    mayBeAdminClient &= !NON_ADMIN_APIS.contains(request.getApiKey());
    hasAccessedGroups |= GROUP_ADMIN_APIS.contains(request.getApiKey());
    exchanges.add(exchange);
    var _ = exchange.response().whenComplete((_, _) -> scheduleWrite());
  }

  /** For a request that has no exchange. */
  private void releaseRequest(Request request, long parsedBytes) {
    releaseParsedBytes(request, parsedBytes);
    connections.releaseRequestBytes(request.getFrameLength());
  }

  /** Returns the request bytes, which the caller must release. */
  private long releaseExchange(Exchange exchange) {
    Request request = exchange.request();
    releaseParsedBytes(request, exchange.parsedBytes());
    unacknowledgedBytes -= request.isResponseExpected() ? 0 : request.getFrameLength();
    return request.getFrameLength() + request.getDerivedBytes();
  }

  private void releaseParsedBytes(Request request, long parsedBytes) {
    if (parsedBytes > 0) {
      parsedMemory.getPool(request).release(parsedBytes);
    }
  }

  /** Any thread. Responses that complete together share one task and one flush. */
  private void scheduleWrite() {
    if (writeScheduled.compareAndSet(false, true)) {
      channel.eventLoop().execute(writeTask);
    }
  }

  private void writeResponses() {
    writeScheduled.set(false);
    long releasedBytes = 0;
    try {
      while (!closing && !exchanges.isEmpty() && exchanges.element().response().isDone()) {
        Exchange exchange = exchanges.remove();
        releasedBytes += releaseExchange(exchange);
        writeResponse(exchange.request(), exchange.response().join());
        if (exchange.request().isLastOfConnection()) {
          closing = true;
          channel.write(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
      }
      channel.flush();
    } catch (RuntimeException e) {
      channel.flush();
      closeAfterFailure(e);
    }
    connections.releaseRequestBytes(releasedBytes);
    startRequests();
  }

  private void writeResponse(Request request, ApiMessage response) {
    if (request.isResponseExpected()) {
      writeFrame(ResponseEncoder.encode(channel.alloc(), request, response));
    }
  }

  private void writeFrame(ByteBuf frame) {
    int length = frame.readableBytes();
    if (unsentBytes == 0) {
      writeProgressNanos = System.nanoTime();
    }
    unsentBytes += length;
    connections.addResponseBytes(length);
    var _ =
        channel.write(
            frame, channel.newProgressivePromise().addListener(new WriteListener(length)));
  }

  private final class WriteListener implements ChannelProgressiveFutureListener {
    private final int length;

    WriteListener(int length) {
      this.length = length;
    }

    @Override
    public void operationProgressed(ChannelProgressiveFuture future, long progress, long total) {
      writeProgressNanos = System.nanoTime();
    }

    @Override
    public void operationComplete(ChannelProgressiveFuture future) {
      connections.addResponseBytes(-length);
      unsentBytes -= length;
      reportBufferedBytes();
    }
  }
}
