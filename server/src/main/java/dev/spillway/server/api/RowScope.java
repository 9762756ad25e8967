package dev.spillway.server.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;

/**
 * The rows that the holder of a signed token may read, and until when.
 *
 * @param jsonValuesByColumn a row must have one of these JSON scalars in each of the columns
 */
public record RowScope(Map<String, List<String>> jsonValuesByColumn, Instant expiryTime) {
  public boolean isExpired() {
    return !Instant.now().isBefore(expiryTime);
  }
}
