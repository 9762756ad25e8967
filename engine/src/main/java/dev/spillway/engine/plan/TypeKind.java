package dev.spillway.engine.plan;

/** The SQL types. The ordinals are part of the plan encoding: append only. */
public enum TypeKind {
  BOOLEAN,
  /** 32-bit signed integer. */
  INT,
  /** 64-bit signed integer. */
  BIGINT,
  /** IEEE 754 binary64. In comparisons and group keys, -0.0 equals 0.0. */
  DOUBLE,
  /** Exact number with a precision and a scale. */
  DECIMAL,
  /** Unicode text, ordered by code point. */
  STRING,
  /** Milliseconds since the epoch, in UTC. */
  TIMESTAMP,
  /** A nested JSON object. In expressions it occurs only as the column operand of IS_NULL. */
  ROW,
  /** A JSON array. */
  ARRAY,
  /** A JSON object with any member names, and values of one type. */
  MAP,
  /** A ROW within an ARRAY or a MAP. Its members are not columns of the table. */
  ELEMENT_ROW,
  /** A day without a time or a zone, stored as the TIMESTAMP of its start in UTC. */
  DATE;

  /** Returns whether a value is stored as its valid JSON text, and converted on access. */
  public boolean isJsonText() {
    return this == ARRAY || this == MAP || this == ELEMENT_ROW;
  }

  public boolean isTime() {
    return this == TIMESTAMP || this == DATE;
  }

  public boolean isExactNumber() {
    return this == INT || this == BIGINT || this == DECIMAL;
  }
}
