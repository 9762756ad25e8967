package dev.spillway.log.state.input;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The input that one incarnation ingested during one {@code Slice}. */
public final class SliceInput {
  private final int incarnation;
  private final List<InputChunk> chunks = new ArrayList<>();
  private long recordCount;

  public SliceInput(int incarnation) {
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

  public void add(InputChunk chunk) {
    chunks.add(chunk);
    recordCount += chunk.recordCount();
  }
}
