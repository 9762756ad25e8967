package dev.spillway.log;

import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.Membership;

/**
 * The sequencer's leader, as one node knows it.
 *
 * @param nodeId -1 before the first contact
 * @param term rises with each change of leader
 */
public record Leadership(int nodeId, int term) {
  /** Larger windows are served by their merge owners. See journal/result-serving.md. */
  public static final int MAX_SERVED_WINDOW_ROWS = 160_000;

  /**
   * Returns the node that serves Kafka subscribers. It is the leader, because no window is
   * published without that node anyway. See journal/result-serving.md.
   */
  public Member getStreamLeader(Membership membership) {
    return membership
        .findByNodeId(nodeId)
        .filter(Member::isLive)
        .orElseGet(() -> membership.getOwner(0));
  }
}
