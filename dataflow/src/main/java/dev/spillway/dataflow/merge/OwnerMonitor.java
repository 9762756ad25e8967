package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.Assignment;
import dev.spillway.dataflow.exchange.Exchange;
import dev.spillway.dataflow.exchange.MergeTarget;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingStage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Tells a standby that an owner has stopped. While a closed window waits for results, each node
 * sends heartbeats to its standby, and to those that share its running state. So a long merge is
 * not taken for a stall. A node that cannot store its results sends none.
 *
 * <p>Silence is counted in polls, not in time, so that a pause of the standby itself is none.
 */
final class OwnerMonitor {
  /**
   * A longer silence is a stall. Both this and the heartbeats' interval grow with a window's age.
   */
  private static final int MAX_SILENT_POLLS = 6;

  private static final int HEARTBEATS_PER_TIMEOUT = 2;

  /** Far above the time for a result's copies in an overload, which a second merge would worsen. */
  private static final long MAX_RESULT_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final NodeContext context;
  private final Exchange exchange;
  private final Map<PendingInterval, Watch> watches = new LinkedHashMap<>();
  private int pollsSinceHeartbeat;

  /** The merges of one closed window for which this node is the standby. */
  private static final class Watch {
    final int generation;
    final Map<Integer, List<MergeTarget>> targetsByOwnerId = new TreeMap<>();
    final Map<Integer, Integer> silentPollsByOwnerId = new HashMap<>();

    /** The standbys of this node's own merges of running state. */
    final Set<Integer> stateStandbyIds = new TreeSet<>();

    int pollCount;

    Watch(int generation) {
      this.generation = generation;
    }

    int getMaxSilentPolls() {
      return Math.max(MAX_SILENT_POLLS, pollCount / 2);
    }
  }

  OwnerMonitor(NodeContext context, Exchange exchange) {
    this.context = context;
    this.exchange = exchange;
  }

  /** Forgets the owners, which a change of the membership may have moved. */
  void reset() {
    watches.clear();
  }

  void recordHeartbeat(int nodeId, long timeMillis) {
    watches.forEach(
        (interval, watch) -> {
          if (interval.isClosed(timeMillis)) {
            watch.silentPollsByOwnerId.remove(nodeId);
          }
        });
  }

  /** Passes each silent owner's node id, with its pending merges of {@code closedIntervals}. */
  void poll(Set<PendingInterval> closedIntervals, BiConsumer<Integer, MergeTarget> onSilentOwner) {
    Assignment assignment = new Assignment(context.getState());
    watches
        .entrySet()
        .removeIf(
            entry ->
                !closedIntervals.contains(entry.getKey())
                    || entry.getKey().getGeneration() != entry.getValue().generation);
    closedIntervals.forEach(
        interval -> watches.computeIfAbsent(interval, _ -> createWatch(interval, assignment)));
    boolean isHeartbeatDue = false;
    pollsSinceHeartbeat++;
    for (Watch watch : watches.values()) {
      isHeartbeatDue |=
          watch.pollCount++ == 0
              || pollsSinceHeartbeat >= watch.getMaxSilentPolls() / HEARTBEATS_PER_TIMEOUT;
      for (int ownerId : List.copyOf(watch.targetsByOwnerId.keySet())) {
        if (watch.silentPollsByOwnerId.merge(ownerId, 1, Integer::sum)
            > watch.getMaxSilentPolls()) {
          Objects.requireNonNull(watch.targetsByOwnerId.remove(ownerId)).stream()
              .filter(assignment::isPending)
              .forEach(target -> onSilentOwner.accept(ownerId, target));
        }
      }
    }
    if (isHeartbeatDue && context.log().getResultWaitNanos() < MAX_RESULT_WAIT_NANOS) {
      pollsSinceHeartbeat = 0;
      Set<Integer> standbyIds = new TreeSet<>();
      standbyIds.add(assignment.getStandby(context.getNodeId()).nodeId());
      watches.values().forEach(watch -> standbyIds.addAll(watch.stateStandbyIds));
      standbyIds.remove(context.getNodeId());
      standbyIds.forEach(id -> exchange.sendHeartbeat(id, context.getState().getTimeMillis()));
    }
  }

  private Watch createWatch(PendingInterval interval, Assignment assignment) {
    Watch watch = new Watch(interval.getGeneration());
    for (PendingStage stage : interval.getStages()) {
      int groupCount = stage.getGroupCount();
      for (int group = 0; group < groupCount; group++) {
        int ownerId = assignment.getOwner(stage, group).nodeId();
        Optional<Member> stateStandby = assignment.findStateStandby(stage, group);
        if (ownerId == context.getNodeId()) {
          stateStandby.ifPresent(standby -> watch.stateStandbyIds.add(standby.nodeId()));
        } else if (stateStandby.orElseGet(() -> assignment.getStandby(ownerId)).nodeId()
            == context.getNodeId()) {
          watch
              .targetsByOwnerId
              .computeIfAbsent(ownerId, _ -> new ArrayList<>())
              .add(MergeTarget.create(stage, group));
        }
      }
    }
    return watch;
  }
}
