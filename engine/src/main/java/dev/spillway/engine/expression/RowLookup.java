package dev.spillway.engine.expression;

import org.jspecify.annotations.Nullable;

/** The rows that {@link dev.spillway.engine.plan.ScalarFunction#LOOKUP} finds. */
public interface RowLookup {
  RowLookup EMPTY = (_, _) -> null;

  /** Returns the row of {@code key}, or null. Both are in the form of {@code RowText}. */
  byte @Nullable [] findRow(int tableId, String key);

  default int getMaxRowBytes() {
    return 0;
  }
}
