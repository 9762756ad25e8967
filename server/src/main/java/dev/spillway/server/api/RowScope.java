package dev.spillway.server.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * The rows that the holder of a signed token may read, and until when.
 *
 * @param jsonValuesByColumn a row must have one of these JSON scalars in each of the columns
 * @param subject the claim {@code sub}, or the empty string
 */
public record RowScope(
    Map<String, List<String>> jsonValuesByColumn, String subject, Instant expiryTime) {
  /** The same for all tokens of one customer, who can ask the application for any number. */
  public record Holder(Map<String, List<String>> jsonValuesByColumn, String subject) {}

  public Holder getHolder() {
    return new Holder(jsonValuesByColumn, subject);
  }

  public boolean isExpired() {
    return !Instant.now().isBefore(expiryTime);
  }
}
