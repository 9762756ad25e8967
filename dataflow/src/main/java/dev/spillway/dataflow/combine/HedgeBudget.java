package dev.spillway.dataflow.combine;

/**
 * Limits the records that a node computes a second time for live nodes, so that hedges cannot turn
 * a late cluster into an overloaded one.
 */
final class HedgeBudget {
  /** Of the node's share of the input. One hedged node of eight needs a seventh. */
  private static final double SHARE = 0.25;

  /** Unused budget decays with this time constant. */
  private static final double DECAY_MILLIS = 4000;

  private double recordCount;
  private long updateMillis;

  /** Counts committed input, of which one node of {@code nodeCount} has an equal share. */
  void addInput(long inputCount, int nodeCount, long nowMillis) {
    recordCount *= Math.exp(-Math.max(0, nowMillis - updateMillis) / DECAY_MILLIS);
    recordCount += SHARE * (double) inputCount / nodeCount;
    updateMillis = nowMillis;
  }

  /** The last hedge may overdraw the budget, so that small inputs can be hedged too. */
  boolean trySpend(long hedgedCount) {
    if (recordCount <= 0) {
      return false;
    }
    recordCount -= (double) hedgedCount;
    return true;
  }
}
