package dev.spillway.server.http.protocol;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Which web origins may read responses. It grants no right: a browser sends no token by itself.
 *
 * @param allowedOrigins as browsers write them, or {@link #ANY_ORIGIN}
 */
public record CorsPolicy(Set<String> allowedOrigins) {
  public static final CorsPolicy NO_ORIGIN = new CorsPolicy(Set.of());

  private static final String ANY_ORIGIN = "*";
  private static final String PREFLIGHT_CACHE_SECONDS = "7200";

  /** Answers the {@code OPTIONS} request by which a browser asks for permission. */
  static final RouteMatcher.Match PREFLIGHT =
      new RouteMatcher.Match(
          Route.forGet(
              "preflight",
              null,
              request -> CompletableFuture.completedFuture(answerPreflight(request))),
          "",
          Map.of());

  boolean isAllowedPreflight(HttpRequest request) {
    return request.method().equals(HttpMethod.OPTIONS)
        && request.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD)
        && findAllowedOrigin(request) != null;
  }

  @Nullable String findAllowedOrigin(HttpRequest request) {
    String origin = request.headers().get(HttpHeaderNames.ORIGIN);
    return origin != null && (isListed(origin) || allowedOrigins.contains(ANY_ORIGIN))
        ? origin
        : null;
  }

  /** Returns whether the origin is allowed by its name, and not only as any origin. */
  boolean isListed(String origin) {
    return !origin.equals(ANY_ORIGIN) && allowedOrigins.contains(origin);
  }

  static Response addHeaders(Response response, @Nullable String allowedOrigin) {
    return allowedOrigin == null
        ? response
        : response
            .withHeader(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, allowedOrigin)
            .withHeader(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "ETag, Retry-After")
            .withHeader(HttpHeaderNames.VARY, "Origin");
  }

  private static Response answerPreflight(Request request) {
    return Response.ofBytes("text/plain", new byte[0])
        .withHeader(HttpHeaderNames.ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, DELETE")
        .withHeader(
            HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS,
            String.join(", ", request.getHeaders(HttpHeaderNames.ACCESS_CONTROL_REQUEST_HEADERS)))
        .withHeader(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, PREFLIGHT_CACHE_SECONDS);
  }
}
