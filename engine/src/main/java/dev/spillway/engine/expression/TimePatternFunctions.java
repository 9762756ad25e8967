package dev.spillway.engine.expression;

import dev.spillway.engine.vector.TimeZones;
import dev.spillway.engine.vector.Timestamps;
import dev.spillway.engine.vector.ValueVector;
import java.text.ParsePosition;
import java.text.SimpleDateFormat;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Date;
import java.util.Locale;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Converts between timestamps and text, with the arguments (value, pattern, time zone). Flink gives
 * some functions the patterns of {@link DateTimeFormatter}, and others those of {@link
 * SimpleDateFormat}, which differ in their letters and in the text that they accept.
 */
@SuppressWarnings("JavaUtilDate") // SimpleDateFormat has no other interface.
final class TimePatternFunctions {
  /** Longer text is no timestamp. The limit bounds the time to parse a long run of digits. */
  private static final int MAX_TEXT_LENGTH = 4096;

  /** The default depends on the clock, but a retried task must compute the same result. */
  private static final Instant TWO_DIGIT_YEAR_START = Instant.parse("1950-01-01T00:00:00Z");

  /** Flink reads text of this form if it does not match the pattern. */
  private static final DateTimeFormatter FALLBACK_FORMAT =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuu-M-d[ H:m:s")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .toFormatter(Locale.US);

  private final ValueVector value;
  private final String pattern;
  private final ValueVector zoneNames;
  private final ValueVector result;
  private String lastZoneName = "UTC";
  private TimeZone lastZone = TimeZone.getTimeZone(lastZoneName);

  TimePatternFunctions(ValueVector[] arguments, ValueVector result) {
    value = arguments[0];
    pattern = arguments[1].getString(0);
    zoneNames = arguments[2];
    this.result = result;
  }

  RowFunction bindParse() {
    DateTimeFormatter format = DateTimeFormatter.ofPattern(pattern, Locale.US);
    return row -> {
      String text = value.getString(row);
      TimeZone zone = getZone(row);
      LocalDateTime time = tryParse(format, text);
      if (time == null) {
        time = tryParse(FALLBACK_FORMAT, text.trim());
      }
      setTime(row, time == null ? null : time.atZone(zone.toZoneId()).toInstant());
    };
  }

  RowFunction bindSimpleParse() {
    SimpleDateFormat format = new SimpleDateFormat(pattern, Locale.US);
    format.setTimeZone(lastZone);
    format.set2DigitYearStart(Date.from(TWO_DIGIT_YEAR_START));
    return row -> {
      String text = value.getString(row);
      // Parsing the name of a zone changes the zone of the format.
      format.setTimeZone(getZone(row));
      Date time = text.length() > MAX_TEXT_LENGTH ? null : format.parse(text, new ParsePosition(0));
      setTime(row, time == null ? null : time.toInstant());
    };
  }

  RowFunction bindSimpleFormat() {
    SimpleDateFormat format = new SimpleDateFormat(pattern, Locale.US);
    return row -> {
      format.setTimeZone(getZone(row));
      result.setString(row, format.format(new Date(value.values[row])));
    };
  }

  /** The fields that the text lacks are those of 1970-01-01 00:00:00, and its offset is ignored. */
  private static @Nullable LocalDateTime tryParse(DateTimeFormatter format, String text) {
    if (text.length() > MAX_TEXT_LENGTH) {
      return null;
    }
    try {
      TemporalAccessor fields = format.parse(text);
      int year = getField(fields, ChronoField.YEAR, 1970);
      return year < 0 || year > 9999
          ? null
          : LocalDateTime.of(
              year,
              getField(fields, ChronoField.MONTH_OF_YEAR, 1),
              getField(fields, ChronoField.DAY_OF_MONTH, 1),
              getField(fields, ChronoField.HOUR_OF_DAY, 0),
              getField(fields, ChronoField.MINUTE_OF_HOUR, 0),
              getField(fields, ChronoField.SECOND_OF_MINUTE, 0),
              getField(fields, ChronoField.NANO_OF_SECOND, 0));
    } catch (DateTimeException e) {
      return null;
    }
  }

  private static int getField(TemporalAccessor fields, ChronoField field, int defaultValue) {
    return fields.isSupported(field) ? fields.get(field) : defaultValue;
  }

  private void setTime(int row, @Nullable Instant time) {
    if (time != null && Timestamps.hasFourDigitYear(time.toEpochMilli())) {
      result.setRaw(row, time.toEpochMilli());
    } else {
      result.setNull(row);
    }
  }

  private TimeZone getZone(int row) {
    String name = zoneNames.getString(row);
    if (!name.equals(lastZoneName)) {
      lastZone = TimeZone.getTimeZone(TimeZones.parse(name));
      lastZoneName = name;
    }
    return lastZone;
  }
}
