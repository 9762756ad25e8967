package dev.spillway.testkit.http;

import dev.spillway.testkit.http.HttpLoadSpec.SubscriberKind;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Times each window of an event stream and checks that none is skipped or repeated. Only the start
 * of each line is decoded, so that a thousand subscribers fit on one core.
 */
final class TimedSubscriber extends SimpleChannelInboundHandler<HttpObject> {
  private static final int LINE_PREFIX_BYTES = 200;
  private static final Pattern WINDOW_HEADER =
      Pattern.compile(
          "\"window_start\":\"([^\"]+)\",\"window_end\":\"([^\"]+)\",\"acknowledged_count\":(\\d+)");

  private final SubscriberKind kind;
  private final HttpLoadResults results;
  private final StringBuilder linePrefix = new StringBuilder();
  private volatile boolean isOpen;
  private volatile long measuredFromMillis = Long.MAX_VALUE;
  private volatile long lastWindowEndMillis;
  private volatile long acknowledgedCount;

  TimedSubscriber(SubscriberKind kind, HttpLoadResults results) {
    this.kind = kind;
    this.results = results;
  }

  boolean isOpen() {
    return isOpen;
  }

  void measureFrom(long epochMillis) {
    measuredFromMillis = epochMillis;
  }

  boolean hasReached(long epochMillis) {
    return kind == SubscriberKind.STALLED || lastWindowEndMillis > epochMillis;
  }

  /** Returns whether the received windows account for at least {@code eventCount} events. */
  boolean hasCounted(long eventCount) {
    return kind == SubscriberKind.STALLED || acknowledgedCount >= eventCount;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpResponse response) {
      if (response.status().code() != 200) {
        results.recordFailure(kind + " subscriber got " + response.status());
      }
      context.channel().config().setAutoRead(kind != SubscriberKind.STALLED);
      isOpen = true;
    } else if (kind != SubscriberKind.STALLED) {
      scanLines(((HttpContent) message).content());
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (kind != SubscriberKind.STALLED) {
      results.recordFailure(kind + " subscriber failed: " + cause);
    }
  }

  private void scanLines(ByteBuf content) {
    results.receivedBytes.addAndGet(content.readableBytes());
    while (content.isReadable()) {
      int lineLength = content.bytesBefore((byte) '\n');
      int length = lineLength < 0 ? content.readableBytes() : lineLength;
      int keptLength = Math.min(length, LINE_PREFIX_BYTES - linePrefix.length());
      linePrefix.append(
          content.toString(content.readerIndex(), keptLength, StandardCharsets.ISO_8859_1));
      content.skipBytes(lineLength < 0 ? length : length + 1);
      if (lineLength >= 0) {
        if (linePrefix.indexOf("data: ") == 0) {
          recordWindow(linePrefix.toString());
        }
        linePrefix.setLength(0);
      }
    }
  }

  private void recordWindow(String line) {
    long nowMicros = HttpLoad.getEpochMicros();
    Matcher header = WINDOW_HEADER.matcher(line);
    if (!header.find()) {
      results.recordFailure(kind + " subscriber got " + line);
      return;
    }
    long startMillis = Instant.parse(header.group(1)).toEpochMilli();
    long endMillis = Instant.parse(header.group(2)).toEpochMilli();
    if (lastWindowEndMillis != 0 && startMillis != lastWindowEndMillis) {
      results.recordFailure(
          kind + " subscriber expected window " + lastWindowEndMillis + ", got " + startMillis);
    }
    if (startMillis >= measuredFromMillis) {
      Objects.requireNonNull(results.windowDelays.get(kind))
          .recordValue(Math.max(0, nowMicros - 1000 * endMillis));
    }
    long total = acknowledgedCount + Long.parseLong(header.group(3));
    acknowledgedCount = total;
    lastWindowEndMillis = endMillis;
  }
}
