package dev.spillway.server.http.protocol;

import dev.spillway.server.api.ClientSecurity.User;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An authorized request with its whole body. Accessors throw {@link ApiException} on bad input. */
public final class Request {
  private static final long MAX_EPOCH_MILLIS = 253_402_300_800_000L;

  private static final Pattern INT_DIGITS = Pattern.compile("[0-9]{1,10}");

  private final long creationNanos = System.nanoTime();
  private final User user;
  private final String pathParameter;
  private final Map<String, List<String>> query;
  private final HttpHeaders headers;
  private final byte[] body;
  private final Executor eventLoop;
  private final BooleanSupplier connectionCheck;

  Request(
      User user,
      String pathParameter,
      Map<String, List<String>> query,
      HttpHeaders headers,
      byte[] body,
      Executor eventLoop,
      BooleanSupplier connectionCheck) {
    this.connectionCheck = connectionCheck;
    this.user = user;
    this.eventLoop = eventLoop;
    this.pathParameter = pathParameter;
    this.query = query;
    this.headers = headers;
    this.body = body;
  }

  public long getCreationNanos() {
    return creationNanos;
  }

  /** Returns false once the client has closed the connection. */
  public boolean isConnected() {
    return connectionCheck.getAsBoolean();
  }

  public User getUser() {
    return user;
  }

  /** Returns the decoded path segment that matched the route's placeholder. */
  public String getPathParameter() {
    return pathParameter;
  }

  /** Returns the thread that serves this request's connection. */
  public Executor getEventLoop() {
    return eventLoop;
  }

  public Map<String, List<String>> getQuery() {
    return query;
  }

  public @Nullable String getHeader(CharSequence name) {
    return headers.get(name);
  }

  public List<String> getHeaders(CharSequence name) {
    return headers.getAll(name);
  }

  public byte[] getBody() {
    return body;
  }

  /** Returns the body as UTF-8 text without its byte order mark. */
  public String getBodyText() {
    try {
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
      return text.startsWith("\uFEFF") ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw ApiException.forInvalidRequest("the body is not UTF-8 text");
    }
  }

  public Optional<String> findParameter(String name) {
    List<String> values = query.getOrDefault(name, List.of());
    if (values.size() > 1) {
      throw ApiException.forInvalidRequest("parameter " + name + " is given more than once");
    }
    return values.stream().filter(value -> !value.isEmpty()).findFirst();
  }

  public Optional<Integer> findIntParameter(String name, int min, int max) {
    return findParameter(name).map(text -> parseInt("parameter " + name, text, min, max));
  }

  /** Accepts ISO-8601 with an offset, or epoch milliseconds. Returns epoch milliseconds. */
  public Optional<Long> findTimeParameter(String name) {
    return findParameter(name).map(text -> parseTime(name, text));
  }

  public static int parseInt(String description, String text, int min, int max) {
    if (INT_DIGITS.matcher(text).matches()
        && Long.parseLong(text) >= min
        && Long.parseLong(text) <= max) {
      return Integer.parseInt(text);
    }
    throw ApiException.forInvalidRequest(
        "%s must be an integer from %s to %s, but is '%s'".formatted(description, min, max, text));
  }

  private static long parseTime(String name, String text) {
    try {
      // An unescaped + before the offset arrives as a space.
      long millis =
          text.matches("[0-9]{1,18}")
              ? Long.parseLong(text)
              : OffsetDateTime.parse(text.replace(' ', '+')).toInstant().toEpochMilli();
      return Math.clamp(millis, 0, MAX_EPOCH_MILLIS);
    } catch (DateTimeParseException | ArithmeticException e) {
      throw ApiException.forInvalidRequest(
          "parameter %s must be epoch milliseconds or a time such as 2030-01-31T12:00:00Z, but is '%s'"
              .formatted(name, text));
    }
  }
}
