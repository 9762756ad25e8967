package dev.spillway.log.state;

import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.Membership;

/** Recognizes in the log the times at which a table's producers may have been unable to write. */
final class Disruptions {
  /** A working sequencer commits an entry at least at each whole second. */
  private static final long MAX_ENTRY_GAP_MILLIS = 1200;

  private Disruptions() {}

  /**
   * Returns whether the latest entry ends an outage, takes a node's producers from it, or leaves a
   * node refusing the table. The other arguments describe the previous entry.
   */
  static boolean hasOccurred(
      SequencerState state, int tableId, long previousMillis, Membership previous) {
    return state.getTimeMillis() - previousMillis > MAX_ENTRY_GAP_MILLIS
        || hasLostNode(previous, state.getMembership())
        || state.getNodes().getReports().stream()
            .flatMap(report -> report.refusals().stream())
            .anyMatch(refusal -> refusal.tableId() == tableId);
  }

  @SuppressWarnings("ReferenceEquality") // It is immutable, and replaced on change.
  private static boolean hasLostNode(Membership previous, Membership current) {
    return previous != current
        && previous.getLiveMembers().stream()
            .filter(member -> member.isResponsive() && !member.isDraining())
            .anyMatch(
                member ->
                    current
                        .findByIncarnation(member.incarnation())
                        .filter(Member::isResponsive)
                        .isEmpty());
  }
}
