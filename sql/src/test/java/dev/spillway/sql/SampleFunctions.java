package dev.spillway.sql;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;

/** The user-defined functions of the tests. */
public final class SampleFunctions {
  private SampleFunctions() {}

  public static int addLength(int number, String text) {
    return number + (text == null ? -1 : text.length());
  }

  public static BigDecimal halveAmount(BigDecimal amount) {
    return amount == null ? null : amount.divide(BigDecimal.TWO);
  }

  public static LocalDate addMonth(LocalDate date) {
    return date.plusMonths(1);
  }

  public static Instant addDay(Instant time) {
    return time.plusSeconds(86_400);
  }

  public static long requirePositive(long number) {
    if (number <= 0) {
      throw new IllegalArgumentException("number " + number + " is not positive");
    }
    return number;
  }

  public static int countBytes(byte[] bytes) {
    return bytes.length;
  }

  public static int getSign(int number) {
    return Integer.signum(number);
  }

  public static int getSign(long number) {
    return Long.signum(number);
  }
}
