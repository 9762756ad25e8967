package dev.spillway.log.state;

import dev.spillway.engine.plan.WatermarkDefinition;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeReport;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.input.Availability;
import dev.spillway.log.state.membership.Membership;
import java.util.List;

/** Recognizes in the latest entry whether a table's producers may have been unable to write. */
final class Disruptions {
  /** A working sequencer commits an entry at least at each whole second. */
  private static final long MAX_ENTRY_GAP_MILLIS = 1200;

  /** With a view by event time, it commits five a second. */
  private static final long MAX_COLLECTOR_ENTRY_GAP_MILLIS = 600;

  private final SequencerState state;
  private final long previousMillis;
  private final Membership previous;
  private final long minGapLimitMillis;

  /** Must be called before the entry changes {@code state}. */
  Disruptions(SequencerState state) {
    this.state = state;
    previousMillis = state.getTimeMillis();
    previous = state.getMembership();
    minGapLimitMillis =
        state.getWindows().getEventSteps().isEmpty()
            ? MAX_ENTRY_GAP_MILLIS
            : MAX_COLLECTOR_ENTRY_GAP_MILLIS;
  }

  /** The rule of feature level 1. */
  boolean hasOccurredAtLevel1(int tableId) {
    return state.getTimeMillis() - previousMillis > MAX_ENTRY_GAP_MILLIS
        || hasLostNode()
        || !listRefusals(tableId).isEmpty();
  }

  Availability getAvailability(int tableId, WatermarkDefinition definition, long inputDelayMillis) {
    Membership membership = state.getMembership();
    // A shorter gap than half the delay makes no event late, even with a node's detection after it.
    long maxGapMillis =
        Math.clamp(definition.delayMillis() / 2, minGapLimitMillis, MAX_ENTRY_GAP_MILLIS);
    return new Availability(
        state.getTimeMillis() - previousMillis > maxGapMillis
            || membership.getResponsiveMembers().isEmpty(),
        hasLostNode(),
        inputDelayMillis >= Math.min(definition.delayMillis() / 4, MAX_ENTRY_GAP_MILLIS)
            ? inputDelayMillis
            : 0,
        classifyRefusals(tableId),
        membership::isResponsive);
  }

  List<Refusal> listRefusals(int tableId) {
    return state.getNodes().getReports().stream()
        .flatMap(report -> report.refusals().stream())
        .filter(refusal -> refusal.tableId() == tableId)
        .toList();
  }

  private Availability.Refusals classifyRefusals(int tableId) {
    List<Refusal> refusals = listRefusals(tableId);
    if (refusals.isEmpty()) {
      return Availability.Refusals.NONE;
    }
    List<NodeReport> reports = state.getNodes().getReports();
    return refusals.size() >= reports.size() || refusals.stream().anyMatch(Refusal::isClusterWide)
        ? Availability.Refusals.ALL_NODES
        : Availability.Refusals.SOME_NODES;
  }

  @SuppressWarnings("ReferenceEquality") // It is immutable, and replaced on change.
  private boolean hasLostNode() {
    Membership current = state.getMembership();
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
