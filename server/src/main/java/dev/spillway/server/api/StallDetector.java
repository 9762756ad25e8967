package dev.spillway.server.api;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Identifies input that may have waited in a socket while the process was paused. Its client may
 * have given up and retried on another node so long ago that the cluster has forgotten the retry.
 *
 * <p>Each event loop notices that its own timer is overdue. It then distrusts what it reads until
 * it has polled every socket once more, and has emptied the listener's backlog.
 */
public final class StallDetector {
  private static final Duration STALL_THRESHOLD = Duration.ofSeconds(5);

  /** Far below the 10 minutes for which the cluster remembers a retry. */
  private static final Duration MAX_REQUEST_AGE = Duration.ofMinutes(1);

  private static final long TICK_MILLIS = 100;
  private static final long RECOVERY_TICK_MILLIS = 1;

  /** A loop polls between two ticks. One poll reports a limited number of sockets. */
  private static final int RECOVERY_TICK_COUNT = 20;

  private static final AttributeKey<Boolean> STALE = AttributeKey.valueOf("spillway.stale");

  private final LongSupplier nanoClock;
  private final Map<EventExecutor, LoopState> states = new HashMap<>();

  /** Used only on its event loop. */
  private final class LoopState {
    private final EventExecutor loop;
    private long lastTickNanos = nanoClock.getAsLong();

    /** The ticks without an accepted connection that must still pass after a stall. */
    private int remainingTickCount;

    /** At most this many connections of the backlog can still date from the stall. */
    private int remainingBacklogCount;

    private boolean hasAcceptedSinceTick;

    LoopState(EventExecutor loop) {
      this.loop = loop;
    }

    boolean isOverdue() {
      return nanoClock.getAsLong() - lastTickNanos > STALL_THRESHOLD.toNanos();
    }

    void recordAccept() {
      if (remainingBacklogCount > 0) {
        remainingBacklogCount--;
        hasAcceptedSinceTick = true;
      }
    }

    void runTick() {
      long nowNanos = nanoClock.getAsLong();
      if (isOverdue()) {
        remainingTickCount = RECOVERY_TICK_COUNT;
        remainingBacklogCount = NetUtil.SOMAXCONN + 1;
      } else if (remainingTickCount > 0 && !hasAcceptedSinceTick) {
        remainingTickCount--;
      }
      hasAcceptedSinceTick = false;
      lastTickNanos = nowNanos;
      var _ =
          loop.schedule(
              this::runTick,
              remainingTickCount > 0 ? RECOVERY_TICK_MILLIS : TICK_MILLIS,
              TimeUnit.MILLISECONDS);
    }
  }

  private StallDetector(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Watches the event loops of {@code bootstrap}, and sets its listener's handler. */
  public static void watchListener(ServerBootstrap bootstrap, LongSupplier nanoClock) {
    StallDetector detector = new StallDetector(nanoClock);
    bootstrap.config().group().forEach(detector::watchLoop);
    bootstrap.config().childGroup().forEach(detector::watchLoop);
    bootstrap.handler(detector.new AcceptHandler());
  }

  /** Returns whether {@code connection} has had input that may have waited through a pause. */
  public static boolean isStale(Channel connection) {
    return connection.hasAttr(STALE);
  }

  /** Returns whether a request that was read at {@code readNanos} is too old to be applied. */
  public static boolean isOutdated(long readNanos) {
    return System.nanoTime() - readNanos > MAX_REQUEST_AGE.toNanos();
  }

  private void watchLoop(EventExecutor loop) {
    LoopState state = new LoopState(loop);
    if (states.putIfAbsent(loop, state) == null) {
      loop.execute(state::runTick);
    }
  }

  private LoopState getState(ChannelHandlerContext context) {
    return Objects.requireNonNull(states.get(context.channel().eventLoop()));
  }

  private void markIfStale(ChannelHandlerContext context, Channel connection) {
    LoopState state = getState(context);
    if (state.remainingTickCount > 0 || state.isOverdue()) {
      connection.attr(STALE).set(true);
    }
  }

  private final class AcceptHandler extends ChannelInboundHandlerAdapter {

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Channel connection = (Channel) message;
      getState(context).recordAccept();
      markIfStale(context, connection);
      connection.pipeline().addFirst(new ReadHandler());
      context.fireChannelRead(message);
    }
  }

  private final class ReadHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      markIfStale(context, context.channel());
      context.fireChannelRead(message);
    }
  }
}
