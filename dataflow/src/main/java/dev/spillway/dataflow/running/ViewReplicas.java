package dev.spillway.dataflow.running;

import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.VirtualGroupRange;
import dev.spillway.engine.stage.StageGraph;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.membership.KeyGroupOwners;
import dev.spillway.log.state.membership.StatePlacement;
import dev.spillway.log.state.window.StateLog;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicas of one view on this node: which it needs, and what it tells the sequencer. */
final class ViewReplicas {
  /** A report that has not been applied after this long is repeated. */
  private static final long REPORT_INTERVAL_MILLIS = 200;

  private final NodeContext context;
  private final StateLog log;
  private final Factory factory;
  private final Map<VirtualGroupRange, StateReplica> replicas =
      new TreeMap<>(
          Comparator.comparingInt(VirtualGroupRange::first)
              .thenComparingInt(VirtualGroupRange::end));

  /** The view's time at which each replica that is not assigned to this node was last needed. */
  private final Map<VirtualGroupRange, Long> lastUseMillisByRange = new HashMap<>();

  private @Nullable StatePlacement appliedPlacement;
  private @Nullable KeyGroupOwners appliedOwners;
  private long nextReportMillis = Long.MIN_VALUE;

  interface Factory {
    StateReplica createReplica(StateLog log, KeyGroups keyGroups, int group);
  }

  ViewReplicas(NodeContext context, StateLog log, Factory factory) {
    this.context = context;
    this.log = log;
    this.factory = factory;
  }

  StateLog getLog() {
    return log;
  }

  Collection<StateReplica> getReplicas() {
    return replicas.values();
  }

  Optional<StateReplica> findReplica(VirtualGroupRange range) {
    return Optional.ofNullable(replicas.get(range));
  }

  /** A replica that is not assigned to this node lasts while steps that exist now can need it. */
  StateReplica getOrCreateReplica(KeyGroups keyGroups, int group) {
    VirtualGroupRange range = keyGroups.getRange(group);
    if (!replicas.containsKey(range) || lastUseMillisByRange.containsKey(range)) {
      lastUseMillisByRange.put(range, getClockMillis());
    }
    return replicas.computeIfAbsent(range, _ -> factory.createReplica(log, keyGroups, group));
  }

  /** Opens the replicas that are newly assigned to this node, and lets all follow the log. */
  @SuppressWarnings("ReferenceEquality") // both are immutable, and compared after each entry
  void applyState() {
    StatePlacement placement = log.getHolders().getPlacement();
    KeyGroupOwners owners = context.getState().getKeyGroupOwners();
    if (placement != appliedPlacement || owners != appliedOwners) {
      appliedPlacement = placement;
      appliedOwners = owners;
      assignReplicas(placement, owners);
    }
    replicas.values().forEach(StateReplica::advance);
  }

  private void assignReplicas(StatePlacement placement, KeyGroupOwners owners) {
    Set<VirtualGroupRange> assigned = new HashSet<>();
    KeyGroups targetGroups = context.getState().getKeyGroups().forRunningState();
    for (KeyGroups keyGroups : List.of(placement.keyGroups(), targetGroups)) {
      for (int group = 0; group < keyGroups.count(); group++) {
        boolean isHolder =
            keyGroups.equals(placement.keyGroups())
                && placement.holdersByGroup().get(group).contains(context.incarnation());
        // A key group that is about to be replaced stays with its holders, if it has any.
        boolean needsAssignedHolders =
            keyGroups.equals(targetGroups) || placement.holdersByGroup().get(group).isEmpty();
        if (isHolder
            || (needsAssignedHolders
                && owners.listAssignedHolders(log.getViewId(), group).stream()
                    .anyMatch(member -> member.incarnation() == context.incarnation()))) {
          assigned.add(getOrCreateReplica(keyGroups, group).getRange());
        }
      }
    }
    replicas.keySet().forEach(range -> lastUseMillisByRange.putIfAbsent(range, getClockMillis()));
    lastUseMillisByRange.keySet().removeAll(assigned);
  }

  /** Closes the replicas that no step needs, and reports those that are loaded. */
  void runMaintenance() {
    // A step keeps the placement that it had at the start of its closing pane.
    long firstClosingMillis =
        log.findStepFrom(0)
            .map(
                step ->
                    step.endMillis()
                        - Math.max(
                            StageGraph.PANE_MILLIS, StageGraph.getPaneMillis(step.view().window())))
            .orElse(Long.MAX_VALUE);
    for (StateReplica replica : List.copyOf(replicas.values())) {
      Long lastUseMillis = lastUseMillisByRange.get(replica.getRange());
      if (lastUseMillis != null && firstClosingMillis > lastUseMillis && !replica.hasRequests()) {
        replica.close();
        replicas.remove(replica.getRange());
        lastUseMillisByRange.remove(replica.getRange());
      }
    }
    applyState();
    reportLoadedRanges();
  }

  private long getClockMillis() {
    return log.getClockMillis(context.getState().getTimeMillis());
  }

  private void reportLoadedRanges() {
    List<VirtualGroupRange> ranges =
        replicas.values().stream()
            .filter(StateReplica::isLoaded)
            .map(StateReplica::getRange)
            .toList();
    long nowMillis = context.getMonotonicMillis();
    if (nowMillis >= nextReportMillis
        && !ranges.equals(log.getHolders().getLoadedRanges(context.incarnation()))) {
      nextReportMillis = nowMillis + REPORT_INTERVAL_MILLIS;
      var _ =
          context
              .log()
              .submit(
                  new Command.ReportLoadedState(context.incarnation(), log.getViewId(), ranges));
    }
  }

  void close() {
    replicas.values().forEach(StateReplica::close);
  }
}
