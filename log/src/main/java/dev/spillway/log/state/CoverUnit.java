package dev.spillway.log.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The input that one incarnation ingested during one {@link Slice}. */
public final class CoverUnit {
  /** The number of parts in which survivors recompute the unit of a fenced incarnation. */
  public static final int LANE_COUNT = 14;

  private final int incarnation;
  private final List<InputChunk> chunks = new ArrayList<>();
  private final long[] laneRecordCounts = new long[LANE_COUNT];
  private long recordCount;

  CoverUnit(int incarnation) {
    this.incarnation = incarnation;
  }

  public int incarnation() {
    return incarnation;
  }

  public List<InputChunk> getChunks() {
    return Collections.unmodifiableList(chunks);
  }

  public long getRecordCount() {
    return recordCount;
  }

  public long getRecordCount(int lane) {
    return laneRecordCounts[lane];
  }

  void add(InputChunk chunk) {
    chunks.add(chunk);
    laneRecordCounts[chunk.getLane()] += chunk.recordCount();
    recordCount += chunk.recordCount();
  }
}
