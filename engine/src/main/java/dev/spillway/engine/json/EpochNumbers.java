package dev.spillway.engine.json;

import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.Decimals;
import dev.spillway.engine.vector.Timestamps;
import dev.spillway.engine.vector.ValueVector;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Converts numbers that count from the epoch to milliseconds, rounded down. */
final class EpochNumbers {
  private static final long YEAR_2000_MILLIS = 946_684_800_000L;
  private static final long YEAR_2100_MILLIS = 4_102_444_800_000L;

  /** A number with more integer digits is after the year 9999 in each unit. */
  private static final int MAX_DIGIT_COUNT = 21;

  /** The digits of a date such as 20270131. */
  private static final int COMPACT_DATE_LENGTH = 8;

  private static final String MONTH_AND_DAY = "(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])";
  private static final Pattern COMPACT_DATE = Pattern.compile("(19|20)\\d\\d" + MONTH_AND_DAY);
  private static final Pattern COMPACT_DATE_AND_HOUR =
      Pattern.compile("20[0-4]\\d" + MONTH_AND_DAY + "([01]\\d|2[0-3])([0-5]\\d)?");

  /** A longer number is a timestamp, whose date is taken. */
  private static final Pattern EPOCH_DAYS = Pattern.compile("-?\\d{1,7}");

  private EpochNumbers() {}

  /** Converts the text of a JSON number to the stored value of a TIMESTAMP or DATE vector. */
  static long convertNumber(String text, ValueVector vector) {
    if (vector.readsEpochDays() && EPOCH_DAYS.matcher(text).matches()) {
      long dayMillis = TimeUnit.DAYS.toMillis(Long.parseLong(text));
      if (!Timestamps.hasFourDigitYear(dayMillis)) {
        throw new DataException("the epoch day " + text + " is outside the years 0 to 9999");
      }
      return dayMillis;
    }
    long millis = parseMillis(text, vector.epochUnit);
    return vector.type.kind() == TypeKind.DATE ? Timestamps.floorToDay(millis) : millis;
  }

  private static long parseMillis(String text, EpochUnit unit) {
    BigDecimal number = Decimals.parse(text);
    long digitCount = (long) number.precision() - number.scale();
    if (unit != EpochUnit.AUTO) {
      long millis = toMillis(number, digitCount, unit.getFractionDigitCount());
      if (!Timestamps.hasFourDigitYear(millis)) {
        throw new DataException(
            "the epoch number %s is outside the years 0 to 9999 with '%s' = '%s'"
                .formatted(text, EpochUnit.OPTION_NAME, unit.name().toLowerCase(Locale.ROOT)));
      }
      return millis;
    }
    // The accepted years have 9 or 10 digits in seconds, and 3 more in each smaller unit.
    long millis = toMillis(number, digitCount, Math.clamp(digitCount / 3 * 3 - 9, 0, 9));
    if (millis < YEAR_2000_MILLIS || millis >= YEAR_2100_MILLIS) {
      throw new DataException(
          ("the epoch number %s is not in the years 2000 to 2099 in any unit; declare its unit with"
                  + " a table option such as '%s' = 'milliseconds', or convert a BIGINT column with"
                  + " TO_TIMESTAMP_LTZ")
              .formatted(text, EpochUnit.OPTION_NAME));
    }
    return millis;
  }

  /** Returns {@link Long#MAX_VALUE} for a number whose magnitude is out of range. */
  private static long toMillis(BigDecimal number, long digitCount, int fractionDigitCount) {
    if (number.signum() != 0 && digitCount > MAX_DIGIT_COUNT) {
      return Long.MAX_VALUE;
    }
    BigDecimal millis =
        Decimals.rescale(number, 3 - fractionDigitCount, RoundingMode.FLOOR)
            .scaleByPowerOfTen(3 - fractionDigitCount);
    return millis.precision() > Decimals.MAX_LONG_DIGITS ? Long.MAX_VALUE : millis.longValue();
  }

  /**
   * Returns whether the content of a string is an epoch number instead of a date. Without a
   * declared unit it needs more leading digits than a date has.
   */
  static boolean isQuotedNumber(byte[] bytes, int start, int end, EpochUnit unit) {
    int digitStart = start < end && bytes[start] == '-' ? start + 1 : start;
    int integerEnd = skipDigits(bytes, digitStart, end);
    if (integerEnd - digitStart > COMPACT_DATE_LENGTH) {
      boolean isNegativeYear = digitStart > start && integerEnd < end && bytes[integerEnd] == '-';
      return !isNegativeYear;
    }
    boolean hasFraction = integerEnd < end && bytes[integerEnd] == '.';
    return unit != EpochUnit.AUTO
        && integerEnd > digitStart
        && (hasFraction ? skipDigits(bytes, integerEnd + 1, end) : integerEnd) == end;
  }

  private static int skipDigits(byte[] bytes, int start, int end) {
    int position = start;
    while (position < end && bytes[position] >= '0' && bytes[position] <= '9') {
      position++;
    }
    return position;
  }

  /** As {@link #convertNumber}, but refuses text that may be a date without separators. */
  static long convertQuotedNumber(String text, ValueVector vector) {
    boolean isAuto = vector.epochUnit == EpochUnit.AUTO;
    if ((text.startsWith("19") || text.startsWith("20"))
        && (isAuto ? COMPACT_DATE_AND_HOUR : COMPACT_DATE).matcher(text).matches()) {
      throw new DataException(
          "'%s' may be a date or an epoch number; write the timestamp as %sT%s, or the number without quotes"
              .formatted(
                  text,
                  text.substring(0, COMPACT_DATE_LENGTH),
                  isAuto ? text.substring(COMPACT_DATE_LENGTH) : "00"));
    }
    return convertNumber(text, vector);
  }
}
