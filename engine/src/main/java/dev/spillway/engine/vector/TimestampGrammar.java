package dev.spillway.engine.vector;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses every date and time of ISO-8601, and the text that databases print. A zone name without an
 * offset is invalid, because its meaning would depend on each machine's time zone database.
 *
 * <p>It must read the text of every stored time. Outside the years 0 to 9999, that has a sign.
 */
final class TimestampGrammar {
  /** Longer than any valid text. */
  static final int MAX_LENGTH = 128;

  private static final Pattern TIMESTAMP =
      Pattern.compile(
          """
          (?<year> \\d{4} | [+-] \\d{4,9} (?=-) ) -?
          (?: (?<month> \\d\\d | (?<=-) \\d (?=-) ) -? (?<day> \\d\\d | (?<=-) \\d )
            | W(?<week>\\d\\d) -? (?<weekday>\\d) | (?<dayOfYear>\\d{3}) )
          (?: [T\\x20] (?<hour> \\d\\d | \\d (?=:) )
            (?: :? (?<minute> \\d\\d | (?<=:) \\d (?=:) ) (?: :? (?<second> \\d\\d | (?<=:) \\d ) )? )?
            (?: [.,] (?<fraction>\\d{1,18}) )?
            (?: \\x20? (?: Z | UTC | GMT
              | (?:UTC|GMT)? (?<offset> [+-] \\d\\d (?: :? \\d\\d ){0,2} ) (?: \\x20 [A-Z]{3,5} )? )
              (?: \\[ [-+/:\\w]{1,40} ] )? )? )?
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  private TimestampGrammar() {}

  static long parse(String text, boolean appliesOffset) {
    Matcher parts = TIMESTAMP.matcher(text.strip());
    if (text.length() >= MAX_LENGTH || !parts.matches()) {
      throw createException(text);
    }
    try {
      String offset = parts.group("offset");
      long offsetMillis = offset == null ? 0 : ZoneOffset.of(offset).getTotalSeconds() * 1000L;
      return getDate(parts)
          .atStartOfDay()
          .toInstant(ZoneOffset.UTC)
          .plusMillis(getTimeMillis(parts) - (appliesOffset ? offsetMillis : 0))
          .toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw createException(text);
    }
  }

  private static LocalDate getDate(Matcher parts) {
    int year = getNumber(parts, "year");
    if (parts.group("month") != null) {
      return LocalDate.of(year, getNumber(parts, "month"), getNumber(parts, "day"));
    }
    if (parts.group("week") == null) {
      return LocalDate.ofYearDay(year, getNumber(parts, "dayOfYear"));
    }
    return LocalDate.parse(
        parts.group("year") + "-W" + parts.group("week") + "-" + parts.group("weekday"),
        DateTimeFormatter.ISO_WEEK_DATE);
  }

  /** 24:00 is the end of the day, and a leap second repeats the second before it. */
  private static long getTimeMillis(Matcher parts) {
    int hour = getNumber(parts, "hour");
    int minute = getNumber(parts, "minute");
    int second = getNumber(parts, "second");
    long millis = ((hour * 60L + minute) * 60 + Math.min(second, 59)) * 1000;
    String fraction = parts.group("fraction");
    if (fraction != null) {
      long unitMillis =
          parts.group("second") != null ? 1000 : parts.group("minute") != null ? 60_000 : 3_600_000;
      millis += new BigDecimal("." + fraction).multiply(BigDecimal.valueOf(unitMillis)).longValue();
    }
    if (minute > 59 || second > (minute == 59 ? 60 : 59) || millis > Timestamps.DAY_MILLIS) {
      throw new DateTimeException("the time of day is out of range");
    }
    return millis;
  }

  private static int getNumber(Matcher parts, String groupName) {
    String digits = parts.group(groupName);
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  private static DataException createException(String text) {
    return new DataException(
        "'"
            + text
            + "' is not a timestamp such as 2027-01-31T12:00:00Z or a date such as 2027-01-31");
  }
}
