package dev.spillway.dataflow.running;

import dev.spillway.dataflow.runtime.ComputeThreads;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.plan.ExpensiveCalls;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.log.state.window.StepWindow;
import dev.spillway.transport.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The running state of all views on one incarnation. It outlives merges. Main loop only. */
public final class StateRegistry {
  /** The owner, in the budget for reads, of those that no step waits for. No output has this id. */
  public static final int BACKGROUND_BUDGET_ID = 0;

  private final NodeContext context;
  private final Map<Integer, ViewReplicas> viewsById = new TreeMap<>();
  private int replicaCount;

  public StateRegistry(NodeContext context) {
    this.context = context;
  }

  /** Returns the replica of a key group of {@code step}. It starts loading if there is none yet. */
  public StateReplica getOrCreateReplica(StepWindow step, int group) {
    return getOrCreateView(step.getLog()).getOrCreateReplica(step.getKeyGroups(), group);
  }

  /** Offers key group {@code group} of a closing pane to its replica, if this node has one. */
  public void addLocalPane(LocalPane local, int group) {
    Optional.ofNullable(viewsById.get(local.pane().outputId().definitionId()))
        .flatMap(view -> view.findReplica(local.pane().getKeyGroups().getRange(group)))
        .ifPresent(replica -> replica.addLocalPane(local));
  }

  /** Brings the replicas in line with the sequencer's state. */
  public void applyState() {
    List<StateLog> logs = context.getState().getWindows().getStateLogs();
    logs.forEach(log -> getOrCreateView(log).applyState());
    if (viewsById.size() > logs.size()) {
      for (ViewReplicas view : List.copyOf(viewsById.values())) {
        if (!logs.contains(view.getLog())) {
          close(view);
          viewsById.remove(view.getLog().getViewId());
        }
      }
    }
  }

  public void runMaintenance() {
    for (ViewReplicas view : viewsById.values()) {
      view.runMaintenance();
      List<StateTable> tables =
          view.getReplicas().stream().flatMap(replica -> replica.findTable().stream()).toList();
      String name = view.getLog().getName();
      context
          .metrics()
          .stateBytes
          .labelValues(name)
          .set((double) tables.stream().mapToLong(StateTable::getMemoryBytes).sum());
      context
          .metrics()
          .stateGroups
          .labelValues(name)
          .set((double) tables.stream().mapToLong(StateTable::getGroupCount).sum());
    }
  }

  public void close() {
    viewsById.values().forEach(this::close);
  }

  private void close(ViewReplicas view) {
    view.close();
    context.metrics().stateBytes.remove(view.getLog().getName());
    context.metrics().stateGroups.remove(view.getLog().getName());
  }

  private ViewReplicas getOrCreateView(StateLog log) {
    return viewsById.computeIfAbsent(
        log.getViewId(), _ -> new ViewReplicas(context, log, this::createReplica));
  }

  private StateReplica createReplica(StateLog log, KeyGroups keyGroups, int group) {
    ComputeThreads threads = context.threads();
    int index = Math.floorMod(replicaCount++, threads.state().size());
    boolean isExpensive =
        log.findStepFrom(0).stream()
            .flatMap(step -> ExpensiveCalls.streamCalls(step.view().listGroupExpressions()))
            .findAny()
            .isPresent();
    Scheduler thread =
        isExpensive
            ? threads.expensive().getThread(new OutputId.Rows(log.getViewId()))
            : threads.state().get(index);
    return new StateReplica(
        context,
        log,
        keyGroups,
        group,
        thread,
        threads.background().get(index),
        this::isStepWaitingForLoad);
  }

  private boolean isStepWaitingForLoad() {
    return viewsById.values().stream()
        .flatMap(view -> view.getReplicas().stream())
        .anyMatch(StateReplica::isLoadAwaited);
  }
}
