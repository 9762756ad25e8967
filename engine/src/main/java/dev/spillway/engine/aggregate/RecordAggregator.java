package dev.spillway.engine.aggregate;

import dev.spillway.engine.vector.RowFailures;
import dev.spillway.engine.vector.Selection;

/** The part of a view before the cut. */
public interface RecordAggregator {
  /**
   * Adds the records {@code rows} to this view's table. A record for which any expression fails
   * changes no group.
   *
   * @return those records, valid until the next call
   */
  RowFailures aggregate(Selection rows, GroupTables tables, int viewIndex);
}
