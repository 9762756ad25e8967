package dev.spillway.log.state;

import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.state.chunk.ChunkTable;
import dev.spillway.log.state.command.ClusterSettings;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.window.DeadLetterWindow;
import dev.spillway.log.state.window.OutputProgress;
import dev.spillway.log.state.window.OutputVersion;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.Slice;
import dev.spillway.log.state.window.ViewWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Brings the unpublished windows of earlier entry versions under the present rules. */
final class WindowMigration {
  private final OutputTable outputs;
  private final SliceTable slices;
  private final ChunkTable chunks;

  WindowMigration(OutputTable outputs, SliceTable slices, ChunkTable chunks) {
    this.outputs = outputs;
    this.slices = slices;
    this.chunks = chunks;
  }

  /**
   * Returns the repairs of the windows that an entry of version 4 gave a second version. Only a
   * state that has applied that entry knows the first one, so the leader sends it to all in a
   * command.
   */
  List<Command> listVersionRepairs() {
    List<Command> repairs = new ArrayList<>();
    for (OutputProgress output : outputs.views.values()) {
      for (PendingWindow window : output.getPendingWindows().values()) {
        OutputVersion scheduled = output.getVersion(window.startMillis());
        if (!scheduled.isDerived()
            && scheduled.tableId() != window.tableId()
            && window instanceof ViewWindow viewWindow) {
          long inputEndMillis =
              window
                  .streamIntervals()
                  .mapToLong(PendingInterval::getOwnInputEndMillis)
                  .max()
                  .orElseThrow();
          repairs.add(
              new Command.RestoreWindowVersion(
                  viewWindow.view(), window.startMillis(), inputEndMillis));
        }
      }
    }
    return repairs;
  }

  boolean restoreVersion(Command.RestoreWindowVersion command, ClusterSettings settings) {
    ViewDefinition view = command.view();
    OutputProgress output = outputs.views.get(view.id());
    if (output == null
        || !(output.getPendingWindows().get(command.startMillis()) instanceof ViewWindow window)
        || output.getVersion(command.startMillis()).windowMillis() != view.windowMillis()) {
      return false;
    }
    OutputVersion version = OutputVersion.forView(view, settings);
    output.insertVersion(command.startMillis(), version);
    for (PendingInterval interval : window.streamIntervals().toList()) {
      boolean keepsResults =
          interval.isCompletePane() && interval.startMillis() < command.inputEndMillis();
      if (!keepsResults) {
        chunks.releaseResults(interval.removeResults());
      }
      slices.releaseSlices(interval, interval.removeSlicesOfOtherTables(view.tableId()));
    }
    window.restoreVersion(version, command.inputEndMillis());
    return true;
  }

  /**
   * Entry version 3 published the dead letters of each second, and kept its input for longer
   * windows. Other records can fail under the present rules, so those seconds get dead letters once
   * more. Returns whether there are any such seconds.
   */
  boolean reopenDeadLetters() {
    boolean hasReopened = false;
    for (Slice slice : slices.getSlices()) {
      OutputProgress output = outputs.deadLetters.get(slice.tableId());
      if (output != null && slice.lacksDeadLetterWindow()) {
        hasReopened = true;
        slice.removeCompleteViews();
        output.reopenWindow(slice.startMillis(), outputs.getKeyGroups()).addSlice(slice);
      }
    }
    return hasReopened;
  }

  /**
   * The rows join the oldest unpublished window, or else the last ended one, which has no input.
   */
  boolean appendDeadLetters(Command.AppendDeadLetters rows, long nowMillis) {
    OutputProgress output = outputs.deadLetters.get(rows.tableId());
    if (output == null) {
      return false;
    }
    PendingWindow window =
        output.getPendingWindows().isEmpty()
            ? output.reopenWindow(
                nowMillis - DeadLetterWindow.LENGTH_MILLIS, outputs.getKeyGroups())
            : output.getPendingWindows().firstEntry().getValue();
    ResultHeader header =
        new ResultHeader(window.getId(), 0, 0, true, rows.rowCount(), 0, rows.recordCount(), 0, 0);
    ((DeadLetterWindow) window)
        .addViewDeadLetters(
            List.of(new Command.CommitResult(header, Optional.of(rows.chunk()))), List.of());
    chunks.add(rows.chunk(), 1);
    return true;
  }

  void restoreVersion3Chunk(Command.CommitResult result) {
    PendingInterval window = outputs.findInterval(result.header().intervalId()).orElseThrow();
    window.getResults().add(result);
    chunks.releaseResults(window.checkResults());
  }
}
