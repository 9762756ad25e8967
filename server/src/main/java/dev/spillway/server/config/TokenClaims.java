package dev.spillway.server.config;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.api.ClientSecurity.User;
import dev.spillway.server.api.InvalidTokenException;
import dev.spillway.server.api.RowScope;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Interprets the payload of a token whose signature is valid. */
final class TokenClaims {
  private static final String USER_NAME = "signed-token";

  /** The year 5138. A larger {@code exp} is in milliseconds, and would never expire. */
  private static final double MAX_EXPIRY_SECONDS = 1e11;

  /** A key that is rounded to a double could equal another customer's. */
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private TokenClaims() {}

  static User parseUser(byte[] payload) {
    JsonNode claims;
    try {
      claims = JSON.readTree(payload);
    } catch (IOException _) {
      throw new InvalidTokenException("the token's payload is not valid JSON");
    }
    RowScope scope =
        new RowScope(
            parseRowClaims(claims), claims.path("sub").asText(), parseExpiry(claims.path("exp")));
    if (scope.isExpired()) {
      throw new InvalidTokenException("the token expired at " + scope.expiryTime());
    }
    return new User(
        USER_NAME, Set.of(), Map.of(Right.READ, parseViews(claims.path("views"))), scope);
  }

  private static Instant parseExpiry(JsonNode claim) {
    require(
        claim.isNumber() && claim.doubleValue() < MAX_EXPIRY_SECONDS,
        "exp",
        "a time in seconds since 1970");
    return Instant.ofEpochMilli((long) (claim.doubleValue() * 1000));
  }

  private static List<String> parseViews(JsonNode claim) {
    require(
        claim.isArray()
            && claim
                .valueStream()
                .allMatch(name -> name.isTextual() && !name.asText().contains("*")),
        "views",
        "an array of view names, without *");
    return claim.valueStream().map(JsonNode::asText).toList();
  }

  /** An application signs empty keys if its value is undefined, so they never mean all rows. */
  private static Map<String, List<String>> parseRowClaims(JsonNode claims) {
    if (!claims.path("all_rows").booleanValue()) {
      return parseKeys(claims.path("keys"));
    }
    JsonNode keys = claims.path("keys");
    require(
        keys.isMissingNode() || (keys.isObject() && keys.isEmpty()),
        "keys",
        "absent or empty, because all_rows is true");
    return Map.of();
  }

  private static Map<String, List<String>> parseKeys(JsonNode claim) {
    require(
        claim.isObject() && !claim.isEmpty(),
        "keys",
        "an object of at least one column and its value, unless all_rows is true");
    Map<String, List<String>> valuesByColumn = new HashMap<>();
    claim.forEachEntry(
        (column, value) -> {
          List<JsonNode> values = value.isArray() ? value.valueStream().toList() : List.of(value);
          require(
              values.stream().allMatch(JsonNode::isValueNode),
              "keys." + column,
              "a JSON scalar, or an array of them");
          valuesByColumn.put(column, values.stream().map(JsonNode::toString).toList());
        });
    return Map.copyOf(valuesByColumn);
  }

  private static void require(boolean isValid, String claimName, String expected) {
    if (!isValid) {
      throw new InvalidTokenException("the token's claim " + claimName + " must be " + expected);
    }
  }
}
