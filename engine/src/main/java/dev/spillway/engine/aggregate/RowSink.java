package dev.spillway.engine.aggregate;

import dev.spillway.engine.vector.Selection;
import dev.spillway.engine.vector.ValueVector;

/** Takes the rows of a view that does not aggregate them, in the order of their records. */
public interface RowSink {
  /** {@code values} has one vector for each group key of the view. */
  void addRows(ValueVector[] values, Selection rows);
}
