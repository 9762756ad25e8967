package dev.spillway.sql.function;

import dev.spillway.engine.vector.Timestamps;
import dev.spillway.sql.diagnostic.SqlException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlNode;

/** The units of intervals and of rounding, in ascending order. */
public enum IntervalUnit {
  MILLISECOND(1),
  SECOND(1000),
  MINUTE(60_000),
  HOUR(3_600_000),
  DAY(Timestamps.DAY_MILLIS),
  WEEK(7 * Timestamps.DAY_MILLIS),
  MONTH(1),
  QUARTER(3),
  YEAR(12);

  /** The length in months if {@link #isInMonths}, and otherwise in milliseconds. */
  public final long length;

  IntervalUnit(long length) {
    this.length = length;
  }

  public static IntervalUnit of(SqlNode node) {
    String name =
        node instanceof SqlIntervalQualifier unit && unit.getEndUnit() == null ? getName(unit) : "";
    return Arrays.stream(values())
        .filter(unit -> unit.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new SqlException(
                    node, "the time unit must be one of " + Arrays.toString(values())));
  }

  /** Returns the name in upper case, also of a unit that only EXTRACT has. */
  public static String getName(SqlIntervalQualifier unit) {
    return Objects.requireNonNullElse(unit.timeFrameName, unit.getStartUnit().name())
        .toUpperCase(Locale.ROOT);
  }

  public boolean isInMonths() {
    return compareTo(MONTH) >= 0;
  }
}
