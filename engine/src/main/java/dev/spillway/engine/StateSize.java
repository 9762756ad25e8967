package dev.spillway.engine;

/**
 * What some input needs until its results are stored.
 *
 * @param totalBytes the memory of all outputs together
 * @param largestOutputBytes the memory of the largest output
 * @param resultBytes the disk space by which the results can exceed that memory
 */
public record StateSize(long totalBytes, long largestOutputBytes, long resultBytes) {
  public static final StateSize ZERO = new StateSize(0, 0, 0);

  /** Adds further input of the same outputs. */
  public StateSize addInput(StateSize other) {
    return new StateSize(
        totalBytes + other.totalBytes,
        largestOutputBytes + other.largestOutputBytes,
        resultBytes + other.resultBytes);
  }

  StateSize addOutput(StateSize other) {
    return new StateSize(
        totalBytes + other.totalBytes,
        Math.max(largestOutputBytes, other.largestOutputBytes),
        resultBytes + other.resultBytes);
  }
}
