package dev.spillway.log.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The manifest of a window that has input and is not published yet. It may still be open. */
public final class PendingWindow {
  private final int outputId;
  private final long startMillis;
  private final long endMillis;
  private final int groupCount;
  private final List<Slice> slices = new ArrayList<>();
  private final NavigableMap<Integer, Command.CommitResult> results = new TreeMap<>();

  PendingWindow(int outputId, long startMillis, long endMillis, int groupCount) {
    this.outputId = outputId;
    this.startMillis = startMillis;
    this.endMillis = endMillis;
    this.groupCount = groupCount;
  }

  /** Returns a view's id, or the negated id of the table whose dead letters this window holds. */
  public int outputId() {
    return outputId;
  }

  public long startMillis() {
    return startMillis;
  }

  public long endMillis() {
    return endMillis;
  }

  /** Returns at least one slice, in time order. */
  public List<Slice> getSlices() {
    return Collections.unmodifiableList(slices);
  }

  public long getRecordCount() {
    long recordCount = 0;
    for (Slice slice : slices) {
      recordCount += slice.getRecordCount();
    }
    return recordCount;
  }

  public int getResultGroupCount() {
    return groupCount;
  }

  public boolean hasResult(int group) {
    return results.containsKey(group);
  }

  void addSlice(Slice slice) {
    slices.add(slice);
    slice.retain();
  }

  void addResult(Command.CommitResult result) {
    results.put(result.header().group(), result);
  }

  /** Returns the committed results by ascending group. */
  Collection<Command.CommitResult> getResults() {
    return results.values();
  }
}
