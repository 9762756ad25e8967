package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.Assignment;
import dev.spillway.dataflow.exchange.MergeTarget;
import dev.spillway.dataflow.memory.MemoryUsage;
import dev.spillway.dataflow.running.ClosingPeriod;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.log.state.window.Compaction;
import dev.spillway.log.state.window.PendingStage;
import dev.spillway.transport.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs this node's key groups of each {@link Compaction} in the background. No step waits for them,
 * so they are not hedged: a key group moves only with its owner. Main loop only.
 */
public final class Compactor {
  private final NodeContext context;

  /** It is not that of the merges, so that its chunks never hold back a window's. */
  private final ResultSender sender;

  private final Map<MergeTarget, Task> tasks = new LinkedHashMap<>();
  private int taskCount;

  /** One node's work on one key group. */
  interface Task {
    /** Returns whether it may have staged a chunk, so that this node could not start again. */
    boolean isRead();

    /** Continues what has waited for memory or disk space. */
    void resume();

    void close();
  }

  public Compactor(NodeContext context, int resultChunkBytes) {
    this.context = context;
    sender = new ResultSender(context, resultChunkBytes);
  }

  /** Brings the tasks in line with the sequencer's state. */
  public void runMaintenance() {
    Assignment assignment = new Assignment(context.getState());
    for (var iterator = tasks.entrySet().iterator(); iterator.hasNext(); ) {
      var entry = iterator.next();
      PendingStage stage = assignment.findPendingStage(entry.getKey());
      if (stage == null || !(entry.getValue().isRead() || isOwner(stage, entry.getKey()))) {
        entry.getValue().close();
        iterator.remove();
      }
    }
    context.getState().getWindows().listCompactions().forEach(this::openOwnTasks);
    tasks.values().forEach(Task::resume);
    sender.updateQuota(
        outputId -> context.getState().getWindows().findNextWindowStart(outputId).isEmpty());
  }

  public void addMemoryUsage(MemoryUsage usage) {
    sender.addUsage(usage);
  }

  private void openOwnTasks(Compaction compaction) {
    PendingStage stage = compaction.getStages().getFirst();
    if (stage
        .getDefinition()
        .findView()
        .filter(view -> ClosingPeriod.contains(view.window(), context.getTimeMillis()))
        .isPresent()) {
      return;
    }
    for (MergeTarget target : MergeTarget.listAll(stage)) {
      if (!tasks.containsKey(target) && stage.isPending(target.group()) && isOwner(stage, target)) {
        List<Scheduler> threads = context.threads().background();
        Scheduler thread = threads.get(Math.floorMod(taskCount++, threads.size()));
        tasks.put(
            target,
            RowCompactionTask.canRun(context, compaction, target)
                ? new RowCompactionTask(context, compaction, target, thread, sender)
                : new CompactionTask(context, compaction, target, thread, sender));
      }
    }
  }

  private boolean isOwner(PendingStage stage, MergeTarget target) {
    return context.getState().getKeyGroupOwners().getOwner(stage, target.group()).incarnation()
        == context.incarnation();
  }
}
