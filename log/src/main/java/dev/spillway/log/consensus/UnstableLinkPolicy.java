package dev.spillway.log.consensus;

import dev.spillway.log.state.Member;
import dev.spillway.log.state.Membership;
import java.util.List;

/**
 * Decides which end of an unstable link is at fault, for one term. Every window waits for every
 * live node, so such a node is kept out of the cluster while two thirds of the nodes remain. A node
 * that lacks CPU time stays, because a failover costs more of it.
 */
final class UnstableLinkPolicy {
  private final int leaderId;
  private final NodeSessions sessions;

  /**
   * Whether the last change of the leader has not helped yet. Another would then only cost time.
   */
  private boolean isInstabilityInherited;

  UnstableLinkPolicy(int leaderId, NodeSessions sessions) {
    this.leaderId = leaderId;
    this.sessions = sessions;
  }

  /** Notes that the previous leader, {@code nodeId}, stepped down because of its links. */
  void inheritInstability(int nodeId) {
    isInstabilityInherited = nodeId != leaderId;
    getLink(nodeId).markUnstable();
  }

  /** Returns whether {@code nodeId} should be fenced, or stay so. */
  boolean shouldExclude(int nodeId, Membership membership) {
    LinkMonitor link = getLink(nodeId);
    boolean isUnfit =
        membership.findByNodeId(nodeId).filter(Member::isLive).isPresent()
            ? link.isUnusable()
            : link.isUnstable() || link.hasJustStalled();
    if (nodeId == leaderId || !isUnfit || haveMostOtherLinksStalled(nodeId, membership)) {
      return false;
    }
    return membership.canCarryLoad(
        membership.getActiveMembers().stream().filter(member -> member.nodeId() != nodeId).count());
  }

  /** Returns whether a link is unstable, and the cause seems to lie at the leader. */
  boolean shouldStepDown(Membership membership) {
    boolean isLeaderAtFault = false;
    int stableCount = 0;
    for (Member member : membership.getMembers()) {
      int nodeId = member.nodeId();
      stableCount += nodeId != leaderId && getLink(nodeId).hasProvenStable() ? 1 : 0;
      isLeaderAtFault |= isUnstable(nodeId) && haveMostOtherLinksStalled(nodeId, membership);
    }
    isInstabilityInherited &= !membership.canCarryLoad(1L + stableCount);
    return isLeaderAtFault && !isInstabilityInherited && !getLink(leaderId).hasNodePausedRecently();
  }

  private boolean isUnstable(int nodeId) {
    return nodeId != leaderId && getLink(nodeId).isUnstable();
  }

  private boolean haveMostOtherLinksStalled(int nodeId, Membership membership) {
    List<LinkMonitor> links =
        membership.getMembers().stream()
            .filter(member -> member.nodeId() != nodeId && member.nodeId() != leaderId)
            .map(member -> getLink(member.nodeId()))
            .filter(link -> !link.isDown())
            .toList();
    return 2 * links.stream().filter(LinkMonitor::hasStalledRecently).count() > links.size();
  }

  private LinkMonitor getLink(int nodeId) {
    return sessions.get(nodeId).getLink();
  }
}
