package dev.spillway.engine.expression;

import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.ValueVector;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;

/** The fields of a timestamp in UTC, and arithmetic in months. */
final class CalendarFunctions {
  private CalendarFunctions() {}

  static RowFunction bindExtract(String fieldName, ValueVector timestamp, ValueVector result) {
    TemporalField field =
        switch (fieldName) {
          case "DAY_OF_QUARTER" -> IsoFields.DAY_OF_QUARTER;
          case "QUARTER_OF_YEAR" -> IsoFields.QUARTER_OF_YEAR;
          case "WEEK_OF_WEEK_BASED_YEAR" -> IsoFields.WEEK_OF_WEEK_BASED_YEAR;
          case "WEEK_BASED_YEAR" -> IsoFields.WEEK_BASED_YEAR;
          default -> ChronoField.valueOf(fieldName);
        };
    return row -> result.setLong(row, toDateTime(timestamp.values[row]).getLong(field));
  }

  static RowFunction bindAddMonths(ValueVector timestamp, ValueVector months, ValueVector result) {
    return row -> {
      try {
        OffsetDateTime sum = toDateTime(timestamp.values[row]).plusMonths(months.values[row]);
        result.setRaw(row, sum.toInstant().toEpochMilli());
      } catch (DateTimeException | ArithmeticException e) {
        throw new DataException("adding " + months.values[row] + " months overflows a TIMESTAMP");
      }
    };
  }

  static RowFunction bindMonthDifference(ValueVector start, ValueVector end, ValueVector result) {
    return row -> result.setLong(row, countMonths(start.values[row], end.values[row]));
  }

  /** Unlike {@code ChronoUnit.MONTHS}, it counts one month from January 31 to February 28. */
  private static long countMonths(long startMillis, long endMillis) {
    if (endMillis < startMillis) {
      return -countMonths(endMillis, startMillis);
    }
    OffsetDateTime start = toDateTime(startMillis);
    OffsetDateTime end = toDateTime(endMillis);
    long monthCount =
        end.getLong(ChronoField.PROLEPTIC_MONTH) - start.getLong(ChronoField.PROLEPTIC_MONTH);
    return start.plusMonths(monthCount).isAfter(end) ? monthCount - 1 : monthCount;
  }

  private static OffsetDateTime toDateTime(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).atOffset(ZoneOffset.UTC);
  }
}
