package dev.spillway.engine.vector;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The first failure of each row of a batch, over several expressions. */
public final class RowFailures {
  private final @Nullable String[] reasons;
  private boolean isEmpty = true;

  public RowFailures(int capacity) {
    reasons = new String[capacity];
  }

  public void clear() {
    if (!isEmpty) {
      Arrays.fill(reasons, null);
      isEmpty = true;
    }
  }

  /** Records the failures of {@code vector} in {@code selection}, prefixed with {@code clause}. */
  public void collect(ValueVector vector, Selection selection, String clause) {
    if (!vector.hasEverFailed()) {
      return;
    }
    for (int index = 0; index < selection.count; index++) {
      int row = selection.rows[index];
      if (vector.states[row] == ValueVector.FAILED) {
        add(row, clause + ": " + vector.getFailure(row));
      }
    }
  }

  /** Records a failure, unless the row has one. */
  public void add(int row, String reason) {
    if (reasons[row] == null) {
      reasons[row] = reason;
      isEmpty = false;
    }
  }

  public boolean isEmpty() {
    return isEmpty;
  }

  public @Nullable String getReason(int row) {
    return reasons[row];
  }

  public void removeFailedRows(Selection selection) {
    if (isEmpty) {
      return;
    }
    int keptCount = 0;
    for (int index = 0; index < selection.count; index++) {
      if (reasons[selection.rows[index]] == null) {
        selection.rows[keptCount++] = selection.rows[index];
      }
    }
    selection.count = keptCount;
  }
}
