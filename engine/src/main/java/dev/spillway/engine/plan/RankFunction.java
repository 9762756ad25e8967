package dev.spillway.engine.plan;

/** How a top-k numbers its groups. The ordinals are part of the plan encoding: append only. */
public enum RankFunction {
  /** 1, 2, 3, 4. Its order has no ties. */
  ROW_NUMBER,
  /** 1, 2, 2, 4. */
  RANK,
  /** 1, 2, 2, 3. */
  DENSE_RANK;

  /** Returns the rank after {@code groupCount} groups up to {@code lastRank}, without a tie. */
  public int getNextRank(int lastRank, int groupCount) {
    return (this == DENSE_RANK ? lastRank : groupCount) + 1;
  }
}
