package dev.spillway.testkit.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.testkit.check.KeyedLog;
import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Follows one key of a view on each of many connections, as browsers do. After any failure a
 * subscriber resumes on the next node at once, from the id of its last complete event.
 */
public final class KeyedSubscribers implements AutoCloseable {
  /** A client that gave up sooner would add to the queue of a node that opens many streams. */
  private static final int OPEN_TIMEOUT_SECONDS = 20;

  /** Above the interval of a stream's heartbeats. */
  private static final int SILENCE_TIMEOUT_SECONDS = 5;

  /** The wait after an attempt that has opened no stream, as a stream's retry field says. */
  private static final int RETRY_DELAY_MILLIS = 500;

  /** The first streams open gradually, as those of real users do. */
  private static final int MAX_UNOPENED_COUNT = 500;

  /** Events are parsed in the middle of a second, so that parsing delays no timely receipt. */
  private static final long PARSE_PHASE_MILLIS = 500;

  private static final Duration TOKEN_LIFETIME = Duration.ofDays(1);
  private static final String ID_PREFIX = "id: ";
  private static final String DATA_PREFIX = "data: ";

  private final KeyedSubscriberSpec spec;
  private final Target target;
  private final KeyedLog log;
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          Math.min(Runtime.getRuntime().availableProcessors(), 8),
          new DefaultThreadFactory("keyed-subscribers", true),
          NioIoHandler.newFactory());
  private final ScheduledExecutorService parser =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("keyed-parser", true));
  private final Queue<Receipt> receipts = new ConcurrentLinkedQueue<>();
  private final Semaphore openPermits = new Semaphore(MAX_UNOPENED_COUNT);
  private final AtomicLong resumptionCount = new AtomicLong();
  private volatile String lastFailure = "no response";

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Receipt(int subscriberIndex, byte[] data, long receivedNanos) {}

  public KeyedSubscribers(KeyedSubscriberSpec spec, Target target, KeyedLog log) {
    this.spec = spec;
    this.target = target;
    this.log = log;
  }

  /** Returns once every stream has stated its position. */
  public void openStreams(Duration timeout) throws IOException, InterruptedException {
    if (target.httpAddresses().isEmpty()
        || !target.httpAddresses().stream().allMatch(uri -> uri.getScheme().equals("http"))) {
      throw new IllegalArgumentException("keyed subscribers need --http addresses without TLS");
    }
    for (int index = 0; index < spec.count(); index++) {
      acquireOpenPermits(1, index, timeout);
      Stream stream = new Stream(index, eventLoops.next());
      stream.loop.execute(stream::connect);
    }
    acquireOpenPermits(MAX_UNOPENED_COUNT, spec.count(), timeout);
  }

  private void acquireOpenPermits(int permitCount, int startedCount, Duration timeout)
      throws IOException, InterruptedException {
    if (!openPermits.tryAcquire(permitCount, timeout.toMillis(), TimeUnit.MILLISECONDS)) {
      throw new IOException(
          "only %d of %d keyed subscribers have a stream after %d s: %s"
              .formatted(
                  startedCount - MAX_UNOPENED_COUNT + openPermits.availablePermits(),
                  spec.count(),
                  timeout.toSeconds(),
                  lastFailure));
    }
  }

  /** Starts to pass the received events to the log. */
  public void start(RunClock clock) {
    long delayMillis = Math.floorMod(PARSE_PHASE_MILLIS - System.currentTimeMillis(), 1000);
    var _ =
        parser.scheduleAtFixedRate(
            () -> {
              for (Receipt receipt; (receipt = receipts.poll()) != null; ) {
                long receivedMicros = (receipt.receivedNanos - clock.startNanos()) / 1000;
                log.addEvent(receipt.subscriberIndex, receipt.data, receivedMicros);
              }
            },
            delayMillis,
            1000,
            TimeUnit.MILLISECONDS);
  }

  public KeyedLog getLog() {
    return log;
  }

  /** Returns how often a subscriber has opened a further stream. */
  public long getResumptionCount() {
    return resumptionCount.get();
  }

  @Override
  public void close() {
    parser.shutdownNow();
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private String signToken(String secret, String column, int key) {
    Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
    String claims =
        "{\"exp\":%d,\"views\":[\"%s\"],\"keys\":{\"%s\":%d}}"
            .formatted(
                Instant.now().plus(TOKEN_LIFETIME).getEpochSecond(), log.getTopic(), column, key);
    String content =
        base64.encodeToString("{\"alg\":\"HS256\"}".getBytes(UTF_8))
            + "."
            + base64.encodeToString(claims.getBytes(UTF_8));
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), mac.getAlgorithm()));
      return content + "." + base64.encodeToString(mac.doFinal(content.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("HmacSHA256 is not available", e);
    }
  }

  /** One subscriber, across its connections. Used only on its event loop. */
  private final class Stream {
    private final int index;
    private final EventLoop loop;
    private final String path;
    private int nodeIndex;
    private @Nullable String lastEventId;

    Stream(int index, EventLoop loop) {
      this.index = index;
      this.loop = loop;
      nodeIndex = index % spec.nodeCount();
      String column = log.getView().keyColumns().getFirst().name();
      path =
          "/v1/views/"
              + log.getTopic()
              + (spec.jwtSecret() == null
                  ? "/stream?key." + column + "=" + (index + 1)
                  : "/stream?access_token=" + signToken(spec.jwtSecret(), column, index + 1));
    }

    void connect() {
      URI address = target.httpAddresses().get(nodeIndex % target.httpAddresses().size());
      Connection connection = new Connection(this, createRequest(address));
      var _ =
          new Bootstrap()
              .group(loop)
              .channel(NioSocketChannel.class)
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, OPEN_TIMEOUT_SECONDS * 1000)
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      channel
                          .pipeline()
                          .addLast(
                              new ReadTimeoutHandler(OPEN_TIMEOUT_SECONDS),
                              new HttpClientCodec(),
                              connection);
                    }
                  })
              .connect(address.getHost(), address.getPort())
              .addListener(
                  result -> {
                    if (!result.isSuccess()) {
                      lastFailure = String.valueOf(result.cause());
                      reconnect(RETRY_DELAY_MILLIS);
                    }
                  });
    }

    void reconnect(int delayMillis) {
      // The first stream is opened where the specification says, whatever it takes.
      nodeIndex += lastEventId == null ? 0 : 1;
      if (!loop.isShuttingDown()) {
        var _ = loop.schedule(this::connect, delayMillis, TimeUnit.MILLISECONDS);
      }
    }

    private HttpRequest createRequest(URI address) {
      HttpRequest request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
      request.headers().set(HttpHeaderNames.HOST, address.getAuthority());
      if (spec.jwtSecret() == null && target.bearerToken() != null) {
        request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + target.bearerToken());
      }
      if (lastEventId != null) {
        request.headers().set("Last-Event-ID", lastEventId);
      }
      return request;
    }
  }

  /** Parses one response. An event counts only once its empty line has arrived. */
  private final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    private final Stream stream;
    private final HttpRequest request;
    private @Nullable ByteArrayOutputStream partialLine;
    private @Nullable String eventId;
    private byte @Nullable [] eventData;
    private int status;
    private boolean isOpen;

    Connection(Stream stream, HttpRequest request) {
      this.stream = stream;
      this.request = request;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      var _ = context.writeAndFlush(request);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (status < 400 || status == 429 || status == 503) {
        stream.reconnect(isOpen ? 0 : RETRY_DELAY_MILLIS);
      } else {
        log.reportFailure(stream.index, "got status " + status);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      lastFailure = String.valueOf(cause);
      var _ = context.close();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (message instanceof HttpResponse response) {
        status = response.status().code();
        context
            .pipeline()
            .replace(
                ReadTimeoutHandler.class, null, new ReadTimeoutHandler(SILENCE_TIMEOUT_SECONDS));
      }
      if (message instanceof HttpContent content && status == 200) {
        readLines(content.content());
      } else if (message instanceof HttpContent content && content.content().isReadable()) {
        lastFailure = content.content().toString(UTF_8).strip();
      }
      if (message instanceof LastHttpContent) {
        var _ = context.close();
      }
    }

    private void readLines(ByteBuf content) {
      while (content.isReadable()) {
        int lineLength = content.bytesBefore((byte) '\n');
        byte[] line =
            ByteBufUtil.getBytes(
                content,
                content.readerIndex(),
                lineLength < 0 ? content.readableBytes() : lineLength);
        content.skipBytes(lineLength < 0 ? line.length : line.length + 1);
        if (lineLength < 0 && partialLine == null) {
          partialLine = new ByteArrayOutputStream();
        }
        if (partialLine != null) {
          partialLine.writeBytes(line);
        }
        if (lineLength >= 0) {
          readLine(partialLine == null ? line : partialLine.toByteArray());
          partialLine = null;
        }
      }
    }

    private void readLine(byte[] line) {
      String start = new String(line, 0, Math.min(line.length, DATA_PREFIX.length()), UTF_8);
      if (start.startsWith(ID_PREFIX)) {
        eventId = new String(line, UTF_8).substring(ID_PREFIX.length());
      } else if (start.equals(DATA_PREFIX)) {
        eventData = Arrays.copyOfRange(line, DATA_PREFIX.length(), line.length);
      } else if (line.length == 0) {
        finishEvent();
        eventId = null;
        eventData = null;
      }
    }

    private void finishEvent() {
      if (eventId == null) {
        // Only an error has data without an id. The server then ends the response.
        lastFailure = eventData == null ? lastFailure : new String(eventData, UTF_8);
        return;
      }
      if (!isOpen && stream.lastEventId == null) {
        openPermits.release();
      } else if (!isOpen) {
        resumptionCount.incrementAndGet();
      }
      isOpen = true;
      stream.lastEventId = eventId;
      if (eventData != null) {
        receipts.add(new Receipt(stream.index, eventData, System.nanoTime()));
      }
    }
  }
}
