package dev.spillway.engine.plan;

/**
 * The unit of a JSON number that a table reads as a time: its option {@link #OPTION_NAME}. The
 * ordinals are part of the plan encoding: append only.
 */
public enum EpochUnit {
  /** The one unit, if any, in which the number is in the years 2000 to 2099. */
  AUTO(0),
  SECONDS(0),
  MILLISECONDS(3),
  MICROSECONDS(6),
  NANOSECONDS(9);

  public static final String OPTION_NAME = "timestamp-unit";

  private final int fractionDigitCount;

  EpochUnit(int fractionDigitCount) {
    this.fractionDigitCount = fractionDigitCount;
  }

  /** Returns how many of a number's last digits are the fraction of a second. */
  public int getFractionDigitCount() {
    return fractionDigitCount;
  }
}
