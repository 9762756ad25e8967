package dev.spillway.server.http;

import dev.spillway.server.http.protocol.CorsPolicy;
import dev.spillway.server.http.protocol.HttpLimits;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of the HTTP endpoint.
 *
 * @param tls null for plain HTTP
 * @param threadCount the event loops. They share the system calls of a window's broadcast, which
 *     leaves a quarter of the cores to the node's other work
 * @param windowCacheBytes the encoded windows that subscribers share
 */
public record HttpSettings(
    InetSocketAddress bindAddress,
    @Nullable SslContext tls,
    HttpLimits limits,
    int threadCount,
    long windowCacheBytes,
    CorsPolicy cors) {

  public static HttpSettings withDefaults(InetSocketAddress bindAddress) {
    Runtime runtime = Runtime.getRuntime();
    return new HttpSettings(
        bindAddress,
        null,
        HttpLimits.DEFAULTS,
        Math.clamp(runtime.availableProcessors() * 3L / 4, 2, 16),
        Math.min(128L << 20, runtime.maxMemory() / 8),
        CorsPolicy.NO_ORIGIN);
  }

  public HttpSettings withTls(@Nullable SslContext context) {
    return new HttpSettings(bindAddress, context, limits, threadCount, windowCacheBytes, cors);
  }

  public HttpSettings withLimits(HttpLimits newLimits) {
    return new HttpSettings(bindAddress, tls, newLimits, threadCount, windowCacheBytes, cors);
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
    return new HttpSettings(bindAddress, tls, limits, threadCount, byteCount, cors);
  }

  public HttpSettings withAllowedOrigins(Set<String> origins) {
    return new HttpSettings(
        bindAddress, tls, limits, threadCount, windowCacheBytes, new CorsPolicy(origins));
  }
}
