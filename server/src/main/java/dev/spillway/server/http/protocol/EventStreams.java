package dev.spillway.server.http.protocol;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;

/** The parts of server-sent events that do not depend on a stream's content. */
public final class EventStreams {
  public static final String MEDIA_TYPE = "text/event-stream";
  public static final String RETRY_FIELD = "retry: 500\n";

  private EventStreams() {}

  /** Returns the event that ends a stream. {@code json} has one line. */
  public static String formatError(byte[] json) {
    return "event: error\ndata: " + new String(json, StandardCharsets.UTF_8).strip() + "\n\n";
  }

  /**
   * Turns a retriable error into a stream that ends with it, if the client is an {@code
   * EventSource}. The HTML standard makes one stop permanently at any status but 200.
   */
  static Response adaptError(HttpRequest request, Response response) {
    if ((response.status != 429 && response.status != 503)
        || !request.headers().contains(HttpHeaderNames.ACCEPT, MEDIA_TYPE, true)
        || !new QueryStringDecoder(request.uri()).rawPath().endsWith("/stream")) {
      return response;
    }
    // By the standard, an event without an id in a new stream clears the client's position.
    String idField = "id: " + request.headers().get("Last-Event-ID", "") + "\n";
    return Response.ofBytes(
        MEDIA_TYPE,
        (RETRY_FIELD + idField + formatError(response.content)).getBytes(StandardCharsets.UTF_8));
  }
}
