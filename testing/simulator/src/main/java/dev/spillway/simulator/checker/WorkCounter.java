package dev.spillway.simulator.checker;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.log.state.SequencerState;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Counts the records that nodes send to executors, and those among them that were sent before. */
public final class WorkCounter implements Checker {
  private final Map<Integer, BitSet> sentRecordsByBatch = new HashMap<>();
  private long distinctCount;
  private long repeatedCount;

  @Override
  public void onRangeSent(int batchId, BatchRange range, SequencerState state) {
    BitSet sentRecords = sentRecordsByBatch.computeIfAbsent(batchId, _ -> new BitSet());
    int oldCount = sentRecords.cardinality();
    sentRecords.set(range.firstRecord(), range.firstRecord() + range.recordCount());
    int addedCount = sentRecords.cardinality() - oldCount;
    distinctCount += addedCount;
    repeatedCount += range.recordCount() - addedCount;
  }

  public long getDistinctCount() {
    return distinctCount;
  }

  public long getRepeatedCount() {
    return repeatedCount;
  }
}
