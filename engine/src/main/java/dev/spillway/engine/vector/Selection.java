package dev.spillway.engine.vector;

/** The ascending indexes of the rows of a batch to which an operation applies. */
public final class Selection {
  public final int[] rows;
  public int count;

  public Selection(int capacity) {
    rows = new int[capacity];
  }

  public void selectAll(int rowCount) {
    for (int row = 0; row < rowCount; row++) {
      rows[row] = row;
    }
    count = rowCount;
  }

  public void copyFrom(Selection source) {
    System.arraycopy(source.rows, 0, rows, 0, source.count);
    count = source.count;
  }

  /** Selects the rows of {@code source}, which may be this selection, where a BOOLEAN is TRUE. */
  public void selectTrue(Selection source, ValueVector condition) {
    int selectedCount = 0;
    for (int index = 0; index < source.count; index++) {
      int row = source.rows[index];
      rows[selectedCount] = row;
      // Branch-free: the shift is 1 only for the state PRESENT, which is 0.
      selectedCount += (int) condition.values[row] & ((condition.states[row] - 1) >>> 31);
    }
    count = selectedCount;
  }
}
