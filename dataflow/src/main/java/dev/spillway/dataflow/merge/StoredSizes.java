package dev.spillway.dataflow.merge;

import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.WindowTable;
import dev.spillway.log.state.result.ResultHistory;
import dev.spillway.log.state.result.ResultIndex;
import dev.spillway.log.state.window.EventSteps;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.StateLog;
import dev.spillway.log.state.window.TableLog;
import java.util.stream.Stream;

/** Measures what an output stores, for a {@link ResultQuota}. */
final class StoredSizes {
  private StoredSizes() {}

  /** Returns the size of one copy of its unpublished results, its state and its retained rows. */
  static long computeBytes(SequencerState state, OutputId outputId) {
    WindowTable windows = state.getWindows();
    long byteCount =
        Stream.concat(windows.getPendingWindows().stream(), windows.listCompactions().stream())
            .filter(window -> window.outputId().equals(outputId))
            .flatMap(PendingWindow::streamIntervals)
            .mapToLong(PendingInterval::computeResultBytes)
            .sum();
    int id = outputId.definitionId();
    boolean isRows = outputId instanceof OutputId.Rows;
    byteCount +=
        state.getResults().findStream(isRows ? id : ResultIndex.DEAD_LETTERS).stream()
            .flatMap(stream -> stream.getHistories().values().stream())
            .mapToLong(ResultHistory::getByteCount)
            .sum();
    return byteCount
        + windows.findStateLog(id).map(StateLog::getByteCount).orElse(0L)
        + windows.findTableLog(id).map(TableLog::getByteCount).orElse(0L)
        + windows
            .findEventSteps(new OutputId.Rows(Collector.getViewId(id)))
            .map(EventSteps::getByteCount)
            .orElse(0L);
  }
}
