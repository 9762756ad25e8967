package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.OutputId;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ResultHeader;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * The bounds and counts of one finished window, or of a run of windows without input.
 *
 * @param startMillis the start of the first step
 * @param recordCount includes {@code skippedCount}
 * @param isSkipped whether the window was given up, and so has no rows
 */
public record WindowSummary(
    long startMillis,
    long stepMillis,
    long windowCount,
    long recordCount,
    long deadLetterCount,
    boolean isSkipped,
    long skippedCount,
    Optional<WindowStarts> windowStarts) {

  /**
   * Describes the next {@code windowCount} windows of {@code output}, which have {@code results}.
   */
  public static WindowSummary create(
      OutputProgress output, long windowCount, Collection<List<Command.CommitResult>> results) {
    boolean isView = output.getId() instanceof OutputId.Rows;
    long recordCount = 0;
    long deadLetterCount = 0;
    for (List<Command.CommitResult> result : results) {
      // Each group of a view covers the whole window. Each group of dead letters covers a share.
      ResultHeader header = result.getLast().header();
      recordCount = header.recordCount() + (isView ? 0 : recordCount);
      deadLetterCount =
          isView
              ? Math.max(deadLetterCount, header.deadLetterCount())
              : deadLetterCount + header.deadLetterCount();
    }
    long startMillis = output.getNextWindowStart();
    PendingWindow window = output.getPendingWindows().get(startMillis);
    // The steps of an updating view count all events so far, also if they have no interval.
    if (window == null
        && output
            .getVersion(startMillis)
            .view()
            .filter(view -> view.window().isUnbounded())
            .isPresent()) {
      for (StateSegment segment :
          output.findStateLog().map(log -> log.listSegmentsBefore(startMillis)).orElse(List.of())) {
        recordCount += segment.recordCount();
        deadLetterCount += segment.deadLetterCount();
      }
    }
    boolean isSkipped = isView && window != null && window.isSkipped();
    long skippedCount = window != null && isSkipped ? window.getRecordCount() : 0;
    WindowSummary own =
        new WindowSummary(
            startMillis,
            output.getWindowMillis(),
            windowCount,
            recordCount + skippedCount,
            deadLetterCount,
            isSkipped,
            skippedCount,
            output.findWindowStarts(startMillis));
    return output.findInheritedSummary(startMillis).map(own::inherit).orElse(own);
  }

  /** A window that is inherited counts the records of its inner views, instead of their rows. */
  private WindowSummary inherit(WindowSummary inner) {
    WindowSummary summary =
        new WindowSummary(
            startMillis,
            stepMillis,
            windowCount,
            inner.recordCount,
            inner.deadLetterCount + deadLetterCount,
            false,
            0,
            inner.windowStarts);
    return isSkipped || inner.isSkipped ? summary.toSkipped() : summary;
  }

  /** Its receipt must show that, also if no record is known to be lost. */
  public WindowSummary toSkipped() {
    long count = Math.max(1, recordCount);
    return new WindowSummary(
        startMillis, stepMillis, windowCount, count, 0, true, count, windowStarts);
  }

  public long getEndMillis() {
    return startMillis + stepMillis * windowCount;
  }

  /** Returns the {@code window_start} of its first window. */
  public long getWindowStart() {
    return windowStarts.map(starts -> starts.getStart(startMillis)).orElse(startMillis);
  }

  /** Returns {@code count} of the windows of a run, from the one at {@code firstIndex}. */
  WindowSummary selectWindows(long firstIndex, long count) {
    return new WindowSummary(
        startMillis + firstIndex * stepMillis,
        stepMillis,
        count,
        recordCount,
        deadLetterCount,
        isSkipped,
        skippedCount,
        windowStarts);
  }

  /** Returns the summary of the join of these windows with the same ones of another view. */
  WindowSummary join(WindowSummary other, boolean hasSameTable) {
    WindowSummary summary =
        new WindowSummary(
            startMillis,
            stepMillis,
            windowCount,
            hasSameTable
                ? Math.max(recordCount, other.recordCount)
                : recordCount + other.recordCount,
            hasSameTable
                ? Math.max(deadLetterCount, other.deadLetterCount)
                : deadLetterCount + other.deadLetterCount,
            false,
            0,
            getWindowStart() < other.getWindowStart() ? other.windowStarts : windowStarts);
    return isSkipped || other.isSkipped ? summary.toSkipped() : summary;
  }

  static WindowSummary readFrom(WireReader reader) {
    return new WindowSummary(
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readOptional(WindowStarts::readFrom));
  }

  void writeTo(WireWriter writer) {
    writer.writeVarLong(startMillis).writeVarLong(stepMillis).writeVarLong(windowCount);
    writer.writeVarLong(recordCount).writeVarLong(deadLetterCount).writeBoolean(isSkipped);
    writer.writeVarLong(skippedCount).writeOptional(windowStarts, WindowStarts::writeTo);
  }
}
