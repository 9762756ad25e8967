package dev.spillway.server.http.protocol;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A response whose body is either in memory or written piece by piece. Used for one request. */
public final class Response {
  public static final String JSON_TYPE = "application/json";

  /** Writes a body of any length, on a virtual thread of its own. */
  @FunctionalInterface
  public interface BodyWriter {
    /** Throwing closes the connection without ending the body, so the client sees a failure. */
    void writeBody(BodyOutput output) throws IOException, InterruptedException;
  }

  final int status;
  final HttpHeaders headers = DefaultHttpHeadersFactory.headersFactory().newHeaders();
  final byte[] content;
  final @Nullable BodyWriter bodyWriter;

  /** Present if the content counts in a quota of its handler instead of the connections' memory. */
  @Nullable Runnable onSent;

  private Response(int status, String type, byte[] content, @Nullable BodyWriter bodyWriter) {
    this.status = status;
    this.content = content;
    this.bodyWriter = bodyWriter;
    headers.set(HttpHeaderNames.CONTENT_TYPE, type);
    headers.set(HttpHeaderNames.CACHE_CONTROL, "no-store");
    headers.set("x-content-type-options", "nosniff");
  }

  public static Response ofBytes(String contentType, byte[] content) {
    return new Response(200, contentType, content, null);
  }

  public static Response ofText(int status, String text) {
    byte[] content = (text + "\n").getBytes(StandardCharsets.UTF_8);
    return new Response(status, "text/plain; charset=utf-8", content, null);
  }

  public static Response ofJson(int status, JsonNode body) {
    byte[] json = Json.encode(body);
    byte[] line = Arrays.copyOf(json, json.length + 1);
    line[json.length] = '\n';
    return new Response(status, JSON_TYPE, line, null);
  }

  public static Response ofStream(String contentType, BodyWriter bodyWriter) {
    return new Response(200, contentType, new byte[0], bodyWriter);
  }

  /** Returns a stream of server-sent events, which holds little memory however long it lasts. */
  public static Response ofEventStream(BodyWriter bodyWriter) {
    return ofStream(EventStreams.MEDIA_TYPE, bodyWriter).withHeader("x-accel-buffering", "no");
  }

  boolean isEventStream() {
    return headers.contains(HttpHeaderNames.CONTENT_TYPE, EventStreams.MEDIA_TYPE, false);
  }

  /** Runs {@code release} once the content is written or its connection has closed. */
  public Response withReservedContent(Runnable release) {
    onSent = release;
    return this;
  }

  void releaseContent() {
    if (onSent != null) {
      onSent.run();
    }
  }

  public Response withHeader(CharSequence name, String value) {
    headers.set(name, value);
    return this;
  }
}
