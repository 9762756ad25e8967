package dev.spillway.engine.vector;

import java.time.DateTimeException;
import java.time.ZoneId;

/** Resolves the time zones that SQL functions name. */
public final class TimeZones {
  private static final int MAX_QUOTED_LENGTH = 64;

  private TimeZones() {}

  /** Throws {@link DataException} if {@code name} is no region, abbreviation or offset. */
  public static ZoneId parse(String name) {
    try {
      return ZoneId.of(name, ZoneId.SHORT_IDS).normalized();
    } catch (DateTimeException e) {
      throw new DataException(
          "unknown time zone '%s'; expected a name such as 'Europe/Oslo', 'UTC' or 'GMT+08:00'"
              .formatted(name.substring(0, Math.min(name.length(), MAX_QUOTED_LENGTH))));
    }
  }
}
