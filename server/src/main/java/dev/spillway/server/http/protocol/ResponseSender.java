package dev.spillway.server.http.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Writes responses to a channel. Each future completes when the whole response is written. */
final class ResponseSender {
  /** Without a cap, the kernel grows the buffer of each stalled subscriber to several megabytes. */
  private static final int STREAM_SEND_BUFFER_BYTES = 256 * 1024;

  private ResponseSender() {}

  /** Calls {@code onProgress} whenever the socket has accepted a part of a large body. */
  static ChannelFuture sendComplete(
      Channel channel, Response response, boolean keepAlive, Runnable onProgress) {
    setConnectionHeader(response, keepAlive);
    response.headers.setInt(HttpHeaderNames.CONTENT_LENGTH, response.content.length);
    if (response.content.length > BodyOutput.BUFFER_BYTES) {
      return sendParts(channel, response, onProgress);
    }
    return channel.writeAndFlush(
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(response.status),
            Unpooled.wrappedBuffer(response.content),
            response.headers,
            EmptyHttpHeaders.INSTANCE));
  }

  private static ChannelFuture sendParts(Channel channel, Response response, Runnable onProgress) {
    HttpResponseStatus status = HttpResponseStatus.valueOf(response.status);
    var _ = channel.write(new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, response.headers));
    ByteBuf body = Unpooled.wrappedBuffer(response.content);
    while (body.readableBytes() > BodyOutput.BUFFER_BYTES) {
      var _ =
          channel
              .write(new DefaultHttpContent(body.readRetainedSlice(BodyOutput.BUFFER_BYTES)))
              .addListener(
                  result -> {
                    if (result.isSuccess()) {
                      onProgress.run();
                    }
                  });
    }
    return channel.writeAndFlush(new DefaultLastHttpContent(body));
  }

  static ChannelFuture sendStreamed(
      Channel channel,
      ServerContext server,
      Response response,
      boolean isChunked,
      boolean keepAlive) {
    setConnectionHeader(response, keepAlive);
    if (isChunked) {
      response.headers.set(HttpHeaderNames.TRANSFER_ENCODING, HttpHeaderValues.CHUNKED);
    }
    channel.config().setOption(ChannelOption.SO_SNDBUF, STREAM_SEND_BUFFER_BYTES);
    HttpResponseStatus status = HttpResponseStatus.valueOf(response.status);
    var _ =
        channel.writeAndFlush(
            new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, response.headers));
    Response.BodyWriter writer = Objects.requireNonNull(response.bodyWriter);
    ChannelPromise sent = channel.newPromise();
    // A stopped event loop drops this stage, whereas the promise would log the rejection.
    var _ =
        CompletableFuture.supplyAsync(
                () -> runWriter(channel, server, writer, isChunked), server.virtualThreads)
            .thenAcceptAsync(
                failure -> failure.ifPresentOrElse(sent::tryFailure, sent::trySuccess),
                channel.eventLoop());
    return sent;
  }

  /** Returns the failure, if any. */
  private static Optional<Exception> runWriter(
      Channel channel, ServerContext server, Response.BodyWriter writer, boolean isChunked) {
    BodyOutput output =
        new BodyOutput(channel, server.limits.idleTimeout(), server.largeBuffers, isChunked);
    try {
      writer.writeBody(output);
      output.flush();
      output.send(LastHttpContent.EMPTY_LAST_CONTENT);
      output.flush();
      return Optional.empty();
    } catch (BodyOutput.StalledClientException e) {
      server.stalledClients.inc();
      return Optional.of(e);
    } catch (IOException | InterruptedException e) {
      return Optional.of(e);
    } catch (RuntimeException | Error e) {
      return Optional.of(ApiException.from(e));
    } finally {
      output.releaseBuffer();
    }
  }

  private static void setConnectionHeader(Response response, boolean keepAlive) {
    response.headers.set(
        HttpHeaderNames.CONNECTION,
        keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
  }
}
