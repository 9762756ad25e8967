package dev.spillway.server.http.protocol;

import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.api.StallDetector;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, one at a time, on its event loop. Pipelined requests wait
 * with reading suspended, so responses keep their order and at most one socket read is queued.
 */
public final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);
  private static final Duration LINGER_TIMEOUT = Duration.ofSeconds(2);
  private static final String UNMATCHED_ROUTE = "unmatched";
  private static final int MAX_QUEUED_MESSAGES = 4096;

  private enum State {
    READING,
    RESPONDING,
    /** Rejected early. Closing with unread input would reset the socket and lose the response. */
    DISCARDING
  }

  private record Exchange(
      HttpRequest head, RouteMatcher.Match match, User user, RequestBody body) {}

  private final ServerContext server;
  private final ConnectionTable.Entry tableEntry;
  private final @Nullable MeteredSslHandler tlsHandler;
  private final RequestDecoder decoder = new RequestDecoder();
  private final Queue<HttpObject> queuedMessages = new ArrayDeque<>();
  private State state = State.READING;
  private long queuedBytes;

  /** The buffer that the newest queued content is a slice of. */
  private @Nullable ByteBuf queuedBuffer;

  private long unsentBytes;
  private @Nullable Exchange receiving;

  /** The user of the latest authorized request. A proxy sends those of many on one connection. */
  private @Nullable User permitUser;

  private @Nullable Future<?> closeTimer;
  private String routePath = UNMATCHED_ROUTE;
  private @Nullable String allowedOrigin;
  private long requestStartNanos;
  private long lastReadNanos;

  private HttpConnection(ServerContext server, Channel channel, @Nullable TlsAcceptor tls) {
    this.server = server;
    tlsHandler = tls == null ? null : tls.createHandler(channel);
    tableEntry = server.connections.addConnection(channel);
  }

  /** Adds the handlers of an accepted {@code channel}. {@code tls} is null for plain HTTP. */
  public static void initializeChannel(
      ServerContext server, Channel channel, @Nullable TlsAcceptor tls) {
    HttpConnection connection = new HttpConnection(server, channel, tls);
    var _ = channel.closeFuture().addListener(_ -> connection.tableEntry.release());
    if (connection.tlsHandler != null) {
      channel.pipeline().addLast(connection.tlsHandler);
    }
    channel.pipeline().addLast(connection.decoder, connection.decoder.createEncoder(), connection);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    scheduleClose(context, tableEntry.isAdmitted ? server.limits.idleTimeout() : LINGER_TIMEOUT);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    state = State.DISCARDING;
    cancelClose();
    releaseBody();
    releaseConnectionPermit();
    queuedMessages.forEach(ReferenceCountUtil::release);
    queuedMessages.clear();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    lastReadNanos = System.nanoTime();
    if (state != State.RESPONDING) {
      processMessage(context, (HttpObject) message);
      return;
    }
    queueMessage((HttpObject) message);
    context.channel().config().setAutoRead(false);
    if (queuedMessages.size() > MAX_QUEUED_MESSAGES) {
      var _ = context.close();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    reportHeldBytes();
  }

  @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares the content
  private void queueMessage(HttpObject message) {
    queuedMessages.add(message);
    queuedBytes += RequestDecoder.ENTRY_BYTES;
    ByteBuf buffer = message instanceof HttpContent content ? content.content().unwrap() : null;
    if (buffer != null && buffer != queuedBuffer) {
      queuedBuffer = buffer;
      queuedBytes += buffer.capacity();
    }
  }

  private void reportHeldBytes() {
    long tlsBytes = tlsHandler == null ? 0 : tlsHandler.getHeldBytes(tableEntry.isAuthenticated());
    tableEntry.setHeldBytes(tlsBytes + decoder.getHeldBytes() + queuedBytes + unsentBytes);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      LOGGER.warn("Closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
    }
    var _ = context.close();
  }

  private void processMessage(ChannelHandlerContext context, HttpObject message) {
    try {
      if (state == State.DISCARDING) {
        return;
      }
      if (message instanceof HttpRequest head) {
        beginRequest(context, head);
      }
      if (message instanceof HttpContent content && receiving != null) {
        checkDecoded(content);
        receiving.body().append(content.content());
        if (content instanceof LastHttpContent) {
          dispatchRequest(context, receiving);
        } else if (receiving.body().recordProgress()) {
          scheduleClose(context, server.limits.idleTimeout());
        }
      }
    } catch (ApiException e) {
      rejectRequest(context, message, e);
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void beginRequest(ChannelHandlerContext context, HttpRequest head) {
    requestStartNanos = System.nanoTime();
    routePath = UNMATCHED_ROUTE;
    CorsPolicy cors = server.accessControl.cors;
    allowedOrigin = cors.findAllowedOrigin(head);
    checkDecoded(head);
    if (!tableEntry.isAdmitted) {
      throw ApiException.forUnavailableNode(
          "the node is at its limit of " + server.limits.maxConnections() + " HTTP connections");
    }
    RouteMatcher.Match match =
        cors.isAllowedPreflight(head) ? CorsPolicy.PREFLIGHT : server.routes.match(head);
    routePath = match.route().path();
    User user = server.accessControl.authorize(head.headers(), match);
    if (match.route().right() != null) {
      releaseConnectionPermit();
      server.authorizedConnections.acquire(user);
      permitUser = user;
      tableEntry.markAuthenticated();
    }
    long declaredLength = HttpUtil.getContentLength(head, -1L);
    RequestBody body =
        new RequestBody(server.bodyBytes, match.route().maxBodyBytes(), declaredLength);
    receiving = new Exchange(head, match, user, body);
    scheduleClose(context, server.limits.idleTimeout());
    if (HttpUtil.is100ContinueExpected(head)) {
      var _ =
          context.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private static void checkDecoded(HttpObject message) {
    Throwable cause = message.decoderResult().cause();
    if (cause instanceof TooLongFrameException) {
      throw new ApiException(431, "too_large", String.valueOf(cause.getMessage()));
    }
    if (cause != null) {
      throw ApiException.forInvalidRequest("malformed HTTP request: " + cause.getMessage());
    }
  }

  private void dispatchRequest(ChannelHandlerContext context, Exchange exchange) {
    // A pipelined request can also have waited in the queue.
    boolean isStale =
        StallDetector.isStale(context.channel()) || StallDetector.isOutdated(lastReadNanos);
    if (isStale && !exchange.match().route().method().equals(HttpMethod.GET)) {
      throw ApiException.forOutdatedRequest();
    }
    receiving = null;
    state = State.RESPONDING;
    cancelClose();
    server.pendingRequestCount.incrementAndGet();
    var _ =
        callHandler(context, exchange)
            .exceptionally(failure -> ApiException.from(failure).toResponse())
            .thenAcceptAsync(response -> respond(context, exchange, response), context.executor());
  }

  private CompletableFuture<Response> callHandler(
      ChannelHandlerContext context, Exchange exchange) {
    RouteMatcher.Match match = exchange.match();
    byte[] body = exchange.body().toArray();
    try {
      return match
          .route()
          .handler()
          .handle(
              new Request(
                  exchange.user(),
                  match.pathParameter(),
                  match.query(),
                  exchange.head().headers(),
                  body,
                  context.executor(),
                  context.channel()::isActive));
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void respond(ChannelHandlerContext context, Exchange exchange, Response response) {
    HttpRequest head = exchange.head();
    boolean isStreamed =
        state == State.RESPONDING
            && response.bodyWriter != null
            && !head.method().equals(HttpMethod.HEAD);
    FairQuota readers = response.isEventStream() ? server.eventStreams : server.streamedResponses;
    if (isStreamed) {
      try {
        readers.acquire(exchange.user());
      } catch (ApiException e) {
        respond(context, exchange, e.toResponse());
        return;
      }
    }
    exchange.body().release();
    server.pendingRequestCount.decrementAndGet();
    server.recordResponse(routePath, response.status, System.nanoTime() - requestStartNanos);
    if (state != State.RESPONDING) {
      response.releaseContent();
      return;
    }
    boolean isChunkable = head.protocolVersion().equals(HttpVersion.HTTP_1_1);
    boolean keepAlive =
        HttpUtil.isKeepAlive(head)
            && (isChunkable || !isStreamed)
            && !StallDetector.isStale(context.channel());
    Future<?> sent;
    if (isStreamed) {
      sent =
          ResponseSender.sendStreamed(
                  context.channel(),
                  server,
                  CorsPolicy.addHeaders(response, allowedOrigin),
                  isChunkable,
                  keepAlive)
              .addListener(_ -> readers.release(exchange.user()));
    } else {
      scheduleClose(context, server.limits.idleTimeout());
      sent = sendComplete(context, EventStreams.adaptError(head, response), keepAlive);
    }
    sent.addListener(_ -> response.releaseContent());
    sent.addListener(result -> finishResponse(context, keepAlive && result.isSuccess()));
  }

  private Future<?> sendComplete(
      ChannelHandlerContext context, Response response, boolean keepAlive) {
    Future<?> sent =
        ResponseSender.sendComplete(
            context.channel(),
            CorsPolicy.addHeaders(response, allowedOrigin),
            keepAlive,
            () -> {
              if (state == State.RESPONDING) {
                scheduleClose(context, server.limits.idleTimeout());
              }
            });
    if (!sent.isDone() && response.onSent == null) {
      unsentBytes = response.content.length;
      reportHeldBytes();
    }
    return sent;
  }

  private void finishResponse(ChannelHandlerContext context, boolean isReusable) {
    if (!isReusable || state != State.RESPONDING) {
      var _ = context.close();
      return;
    }
    state = State.READING;
    unsentBytes = 0;
    decoder.finishRequest();
    if (closeTimer == null) {
      scheduleClose(context, server.limits.idleTimeout());
    }
    while (state != State.RESPONDING && !queuedMessages.isEmpty()) {
      processMessage(context, queuedMessages.remove());
    }
    if (queuedMessages.isEmpty()) {
      queuedBytes = 0;
      queuedBuffer = null;
    }
    reportHeldBytes();
    context.channel().config().setAutoRead(queuedMessages.isEmpty());
  }

  private void rejectRequest(
      ChannelHandlerContext context, HttpObject message, ApiException error) {
    releaseBody();
    state = State.DISCARDING;
    Response response = error.toResponse();
    server.recordResponse(routePath, response.status, System.nanoTime() - requestStartNanos);
    SocketChannel channel = (SocketChannel) context.channel();
    Response sent =
        message instanceof HttpRequest head ? EventStreams.adaptError(head, response) : response;
    var _ =
        sendComplete(context, sent, false)
            .addListener(
                _ -> {
                  var _ = channel.shutdownOutput();
                });
    scheduleClose(context, LINGER_TIMEOUT);
  }

  private void releaseBody() {
    if (receiving != null) {
      receiving.body().release();
      receiving = null;
    }
  }

  private void releaseConnectionPermit() {
    if (permitUser != null) {
      server.authorizedConnections.release(permitUser);
      permitUser = null;
    }
  }

  private void scheduleClose(ChannelHandlerContext context, Duration timeout) {
    cancelClose();
    closeTimer =
        context
            .executor()
            .schedule(
                () -> {
                  var _ = context.close();
                },
                timeout.toNanos(),
                TimeUnit.NANOSECONDS);
  }

  private void cancelClose() {
    if (closeTimer != null) {
      closeTimer.cancel(false);
      closeTimer = null;
    }
  }
}
