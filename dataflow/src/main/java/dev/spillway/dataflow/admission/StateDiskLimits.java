package dev.spillway.dataflow.admission;

import dev.spillway.engine.plan.OutputId;
import dev.spillway.engine.plan.TableDefinition;
import dev.spillway.log.ResultSpace;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.window.Compaction;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.log.state.window.StateSegment;
import dev.spillway.log.state.window.Step;
import dev.spillway.log.state.window.TableLog;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps the disk space free that stored state needs in order to shrink: the steps of a long window
 * expire it, and a compaction drops a keyed table's replaced rows. Both continue during a refusal.
 */
final class StateDiskLimits {
  /** Running state keeps its own size, divided by this, free for its accepted input and files. */
  private static final int HEADROOM_DIVISOR = 2;

  private final Map<Integer, Long> stateBytesByTableId = new HashMap<>();
  private final SequencerState state;
  private final ResultSpace space;
  private final int nodeCount;

  /** Takes one sample. */
  StateDiskLimits(SequencerState state, ResultSpace space) {
    this.state = state;
    this.space = space;
    nodeCount = Math.max(1, state.getMembership().getPermanentCount());
    for (StateLog log : state.getWindows().getStateLogs()) {
      // State by event time expires with the watermark, which a refusal holds.
      if (state.getWindows().findEventSteps(new OutputId.Rows(log.getViewId())).isEmpty()) {
        log.findStepFrom(0)
            .map(Step::view)
            .ifPresent(
                view -> stateBytesByTableId.merge(view.tableId(), log.getByteCount(), Long::sum));
      }
    }
  }

  Optional<Refusal> findRefusal(TableDefinition table) {
    long stateBytes = stateBytesByTableId.getOrDefault(table.id(), 0L) / nodeCount;
    if (stateBytes > space.getGuaranteedBytes() / 2
        && stateBytes / HEADROOM_DIVISOR > space.getUnreservedBytes()) {
      return refuse(
          table,
          "the running state of its views takes %d MiB per node, and the disks lack half as much again; wait until it expires, add disk space or drop a view"
              .formatted(stateBytes >> 20));
    }
    long outputBytes =
        state
                .getWindows()
                .findTableLog(table.id())
                .flatMap(TableLog::findCompaction)
                .map(StateDiskLimits::computeMaxRemainingBytes)
                .orElse(0L)
            / nodeCount;
    return outputBytes > space.getQuotaBytes()
        ? refuse(
            table,
            "a compaction of its rows can need %d MiB more per node, and has the free disk space until it ends"
                .formatted(outputBytes >> 20))
        : Optional.empty();
  }

  private static long computeMaxRemainingBytes(Compaction compaction) {
    return compaction.getInputs().stream().mapToLong(StateSegment::getByteCount).sum()
        - compaction.computeResultBytes();
  }

  private static Optional<Refusal> refuse(TableDefinition table, String reason) {
    return Optional.of(
        Refusal.forOneNode(
            table.id(), Refusal.Cause.DISK, "table " + table.name() + ": " + reason));
  }
}
