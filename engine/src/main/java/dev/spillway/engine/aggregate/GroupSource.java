package dev.spillway.engine.aggregate;

import dev.spillway.engine.vector.ValueVector;

/** Numbered groups whose keys and results can be loaded into vectors. */
public interface GroupSource {
  int getGroupCount();

  /** Returns at least the length of the strings of any one group. */
  long getMaxGroupBytes();

  /** Loads the keys of {@code count} groups from index {@code start} into rows from 0. */
  void loadKeys(int[] groups, int start, int count, ValueVector[] keyVectors);

  /** As {@link #loadKeys}, for the results of the aggregates. */
  void loadResults(int[] groups, int start, int count, ValueVector[] resultVectors);
}
