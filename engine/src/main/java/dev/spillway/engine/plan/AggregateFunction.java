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
  MAX
}
