package dev.spillway.engine.plan;

/**
 * Mergeable aggregates. They ignore NULL arguments. The planner expresses AVG as SUM / COUNT. The
 * ordinals are part of the plan encoding: append only.
 */
public enum AggregateFunction {
  /** Any type to BIGINT: the number of non-NULL arguments. COUNT(*) has the argument TRUE. */
  COUNT,
  /**
   * INT to BIGINT, BIGINT to DECIMAL(38, 0), DECIMAL(p, s) to DECIMAL(38, s), DOUBLE to DOUBLE.
   * NULL without input. The result does not depend on the order of merging.
   */
  SUM,
  /** Any type to the same type; NULL without input. */
  MIN,
  /** Any type to the same type; NULL without input. */
  MAX,
  /** Any type to BIGINT: the number of different arguments. */
  COUNT_DISTINCT,
  /** As COUNT_DISTINCT, with a standard error of 0.81%. */
  APPROX_COUNT_DISTINCT,
  /**
   * A number, but no DECIMAL of more than 18 digits, to an ARRAY of DOUBLE: the value at each of
   * {@link Aggregate#fractions} of the sorted arguments, with linear interpolation. NULL without
   * input.
   */
  PERCENTILE,
  /** As PERCENTILE, of DOUBLE arguments, which it rounds by less than 0.8%. */
  APPROX_PERCENTILE,
  /** A number to DOUBLE; NULL without input. The planner expresses STDDEV_POP as its SQRT. */
  VAR_POP,
  /** A number to DOUBLE; NULL for fewer than two arguments. */
  VAR_SAMP,
  /**
   * A {@link ScalarFunction#TUPLE} of a row's position and a value, to the value's type: the value
   * of the lowest tuple. NULL without input.
   */
  FIRST_VALUE,
  /** As FIRST_VALUE, of the highest tuple. */
  LAST_VALUE,
  /**
   * The result of any other aggregate, as it leaves the running state of a long window. A group has
   * one such value, so it is never merged with another. No stored plan has this function.
   */
  FINISHED,
  /** As SUM, of the different arguments. */
  SUM_DISTINCT;

  /** Returns whether the state of a group is much larger than its result. */
  public boolean hasLargeState() {
    return this == COUNT_DISTINCT
        || this == SUM_DISTINCT
        || this == APPROX_COUNT_DISTINCT
        || isPercentile();
  }

  public boolean isPercentile() {
    return this == PERCENTILE || this == APPROX_PERCENTILE;
  }
}
