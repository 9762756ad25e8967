package dev.spillway.server.http.protocol;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Arrays;

/** The JSON conventions of the HTTP interface. */
public final class Json {
  /** Pools its buffers across threads, because most handlers run on short-lived virtual threads. */
  public static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .recyclerPool(JsonRecyclerPools.newBoundedPool(32))
          .build();

  private static final ObjectMapper MAPPER = new ObjectMapper(FACTORY);

  private Json() {}

  public static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  public static JsonNode decode(String requestBody) {
    try {
      return MAPPER.readTree(requestBody);
    } catch (JsonProcessingException e) {
      throw ApiException.forInvalidRequest("the body is not valid JSON: " + e.getOriginalMessage());
    }
  }

  /** Returns UTF-8 on one line. */
  public static byte[] encode(JsonNode value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Adds an array member to {@code object}, and returns the text up to that array's first element.
   */
  public static byte[] encodeWithOpenArray(ObjectNode object, String arrayName) {
    object.putArray(arrayName);
    byte[] json = encode(object);
    return Arrays.copyOf(json, json.length - "]}".length());
  }

  /** Returns ISO-8601 in UTC, exactly as timestamps appear in result rows. */
  public static String formatTime(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).toString();
  }
}
