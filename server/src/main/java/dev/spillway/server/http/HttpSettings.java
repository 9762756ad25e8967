package dev.spillway.server.http;

import dev.spillway.server.http.protocol.HttpLimits;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of the HTTP endpoint.
 *
 * @param tls null for plain HTTP
 * @param threadCount the size of the event loop group, and of each pool that encodes
 * @param windowCacheBytes the encoded windows that subscribers share
 */
public record HttpSettings(
    InetSocketAddress bindAddress,
    @Nullable SslContext tls,
    HttpLimits limits,
    int threadCount,
    long windowCacheBytes) {

  public static HttpSettings withDefaults(InetSocketAddress bindAddress) {
    Runtime runtime = Runtime.getRuntime();
    return new HttpSettings(
        bindAddress,
        null,
        HttpLimits.DEFAULTS,
        Math.clamp(runtime.availableProcessors() / 2, 2, 4),
        Math.min(128L << 20, runtime.maxMemory() / 8));
  }

  public HttpSettings withTls(@Nullable SslContext context) {
    return new HttpSettings(bindAddress, context, limits, threadCount, windowCacheBytes);
  }

  public HttpSettings withLimits(HttpLimits newLimits) {
    return new HttpSettings(bindAddress, tls, newLimits, threadCount, windowCacheBytes);
  }

  public HttpSettings withMaxConnections(int count) {
    return withLimits(
        new HttpLimits(
            count,
            limits.maxStreamedResponses(),
            limits.maxBufferedBodyBytes(),
            limits.maxConnectionBytes(),
            limits.idleTimeout()));
  }

  public HttpSettings withWindowCacheBytes(long byteCount) {
    return new HttpSettings(bindAddress, tls, limits, threadCount, byteCount);
  }
}
