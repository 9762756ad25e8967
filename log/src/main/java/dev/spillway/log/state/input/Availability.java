package dev.spillway.log.state.input;

import java.util.function.IntPredicate;

/**
 * What the latest entry shows of the cluster's ability to take the input of one table.
 *
 * @param isOutage whether it took no input since the previous entry
 * @param hasLostNode whether a node has just stopped responding
 * @param inputDelayMillis the age of the oldest batch that a node cannot commit, or 0
 * @param isResponsive by node id
 */
public record Availability(
    boolean isOutage,
    boolean hasLostNode,
    long inputDelayMillis,
    Refusals refusals,
    IntPredicate isResponsive) {
  /** The responsive nodes that report a refusal of the table. */
  public enum Refusals {
    NONE,
    SOME_NODES,
    ALL_NODES
  }
}
