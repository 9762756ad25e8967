package dev.spillway.engine.vector;

import dev.spillway.engine.plan.TypeKind;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.LocalDate;

/**
 * Converts text to epoch milliseconds. A missing offset means UTC, and digits below a millisecond
 * are dropped. {@code yyyy-MM-dd[(T| )HH:mm:ss[.fraction][Z|(+|-)HH[:]mm]]} is parsed without
 * allocation, and any other text by {@link TimestampGrammar}.
 */
public final class Timestamps {
  private static final int DATE_LENGTH = 10;
  private static final int DATE_TIME_LENGTH = 19;
  private static final int INVALID = -100_000;

  private static final long UNPARSED = Long.MIN_VALUE;

  public static final long DAY_MILLIS = 86_400_000;
  private static final long YEAR_0_MILLIS = -62_167_219_200_000L;
  private static final long YEAR_10000_MILLIS = 253_402_300_800_000L;

  private Timestamps() {}

  public static boolean hasFourDigitYear(long epochMillis) {
    return epochMillis >= YEAR_0_MILLIS && epochMillis < YEAR_10000_MILLIS;
  }

  /** Returns the start of the day in UTC that contains {@code epochMillis}. */
  public static long floorToDay(long epochMillis) {
    long dayStartMillis = epochMillis - Math.floorMod(epochMillis, DAY_MILLIS);
    if (dayStartMillis > epochMillis) {
      throw new DataException("the timestamp " + epochMillis + " is out of range for DATE");
    }
    return dayStartMillis;
  }

  /** Returns the day of a stored DATE. */
  public static LocalDate toLocalDate(long dayStartMillis) {
    return LocalDate.ofEpochDay(Math.floorDiv(dayStartMillis, DAY_MILLIS));
  }

  /**
   * Returns the stored value of the text from {@code start} to {@code end}, as a TIMESTAMP or a
   * DATE. A DATE is the day that the text names, whatever time and offset follow it.
   */
  public static long parse(byte[] text, int start, int end, TypeKind kind) {
    return kind == TypeKind.DATE
        ? floorToDay(parseMillis(text, start, end, /* appliesOffset= */ false))
        : parseMillis(text, start, end, /* appliesOffset= */ true);
  }

  private static long parseMillis(byte[] text, int start, int end, boolean appliesOffset) {
    boolean isDate = end - start == DATE_LENGTH;
    if ((isDate || end - start >= DATE_TIME_LENGTH)
        && text[start + 4] == '-'
        && text[start + 7] == '-') {
      try {
        int year = parseTwoDigits(text, start, 99) * 100 + parseTwoDigits(text, start + 2, 99);
        int month = parseTwoDigits(text, start + 5, 12);
        long day = LocalDate.of(year, month, parseTwoDigits(text, start + 8, 31)).toEpochDay();
        long millis = isDate ? 0 : parseTime(text, start, end, appliesOffset);
        if (year >= 0 && millis != UNPARSED) {
          return day * DAY_MILLIS + millis;
        }
      } catch (DateTimeException e) {
        // The grammar also has week dates of this layout, and reports an invalid date.
      }
    }
    return TimestampGrammar.parse(
        new String(
            text,
            start,
            Math.min(end - start, TimestampGrammar.MAX_LENGTH),
            StandardCharsets.UTF_8),
        appliesOffset);
  }

  private static long parseTime(byte[] text, int start, int end, boolean appliesOffset) {
    int minutes = parseTwoDigits(text, start + 11, 23) * 60 + parseTwoDigits(text, start + 14, 59);
    int seconds = minutes * 60 + parseTwoDigits(text, start + 17, 59);
    boolean isValid =
        seconds >= 0
            && ((text[start + 10] | 0x20) == 't' || text[start + 10] == ' ')
            && text[start + 13] == ':'
            && text[start + 16] == ':';
    long millis = seconds * 1000L;
    int position = start + DATE_TIME_LENGTH;
    if (position + 1 < end && text[position] == '.' && isDigit(text[position + 1])) {
      int weight = 100;
      for (position++; position < end && isDigit(text[position]); position++) {
        millis += (long) weight * (text[position] - '0');
        weight /= 10;
      }
    }
    int suffixLength = end - position;
    if (suffixLength == 5 || (suffixLength == 6 && text[position + 3] == ':')) {
      int offset = parseTwoDigits(text, position + 1, 18) * 60 + parseTwoDigits(text, end - 2, 59);
      isValid &= offset >= 0 && (text[position] == '+' || text[position] == '-');
      if (appliesOffset) {
        millis += offset * (text[position] == '-' ? 60_000L : -60_000L);
      }
    } else {
      isValid &= suffixLength == 0 || (suffixLength == 1 && (text[position] | 0x20) == 'z');
    }
    return isValid ? millis : UNPARSED;
  }

  /** Returns a value up to {@code maximum}, or one so negative that any sum with it is too. */
  private static int parseTwoDigits(byte[] text, int position, int maximum) {
    int value = (text[position] - '0') * 10 + text[position + 1] - '0';
    boolean isValid = isDigit(text[position]) && isDigit(text[position + 1]) && value <= maximum;
    return isValid ? value : INVALID;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }
}
