package dev.spillway.engine.result;

import dev.spillway.engine.plan.RankFunction;

/** Numbers the groups of one top-k partition, which it is told of in order. */
final class RankCounter {
  private final RankFunction function;
  private int groupCount;
  private int lastRank;

  RankCounter(RankFunction function) {
    this.function = function;
  }

  /** Returns the rank of the next group, and counts it. {@code isTie} compares it to the last. */
  int addGroup(boolean isTie) {
    lastRank = isTie ? lastRank : function.getNextRank(lastRank, groupCount);
    groupCount++;
    return lastRank;
  }
}
