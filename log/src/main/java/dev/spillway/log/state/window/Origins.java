package dev.spillway.log.state.window;

import dev.spillway.log.state.input.SliceInput;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The incarnations that have a unit in some slices, in the order of their first one. Immutable.
 * Each origin sends a result, so a lookup must not visit the other origins.
 */
final class Origins {
  static final Origins EMPTY = new Origins(List.of());

  private final List<Integer> incarnations = new ArrayList<>();
  private final Map<Integer, Integer> indexByIncarnation = new HashMap<>();
  private final int unitCount;

  Origins(List<Slice> slices) {
    unitCount = countUnits(slices);
    for (Slice slice : slices) {
      for (SliceInput unit : slice.getUnits()) {
        if (indexByIncarnation.putIfAbsent(unit.incarnation(), incarnations.size()) == null) {
          incarnations.add(unit.incarnation());
        }
      }
    }
  }

  /** Requires that {@code slices} have lost no unit since this was created from them. */
  boolean isCurrent(List<Slice> slices) {
    return unitCount == countUnits(slices);
  }

  int getCount() {
    return incarnations.size();
  }

  int getIncarnation(int index) {
    return incarnations.get(index);
  }

  /** Returns -1 if {@code incarnation} is no origin. */
  int getIndex(int incarnation) {
    return indexByIncarnation.getOrDefault(incarnation, -1);
  }

  private static int countUnits(List<Slice> slices) {
    int count = 0;
    for (Slice slice : slices) {
      count += slice.getUnits().size();
    }
    return count;
  }
}
