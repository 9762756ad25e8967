package dev.spillway.log.state;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.window.DeadLetterWindow;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.Slice;
import java.util.List;

/**
 * The input for which an earlier release has committed a view's rows, but not all dead letters of
 * the table. Those dead letters must follow the rules of that release, to hold exactly the records
 * that the rows lack.
 */
final class UnfinishedDeadLetters {
  private UnfinishedDeadLetters() {}

  /** Gives each such record the mark {@link BatchRange#getEarlierRulesKey}. */
  static void markInput(
      WindowTable windows, int entryVersion, ImportedDeadLetters marks, long timeMillis) {
    List<PendingInterval> committedParts =
        windows.getPendingWindows().stream()
            .flatMap(PendingWindow::streamIntervals)
            .filter(part -> !part.getResults().getCommitted().isEmpty())
            .toList();
    for (PendingWindow window : windows.getPendingWindows()) {
      // Later versions mark the input of committed groups as FinalDeadLetters.
      if (window instanceof DeadLetterWindow && (!window.isComplete() || entryVersion == 3)) {
        window.getSlices().stream()
            .filter(slice -> hasResult(windows, committedParts, slice))
            .flatMap(slice -> slice.listChunks().stream())
            .flatMap(chunk -> chunk.getBatches().stream())
            .map(
                batch ->
                    new Command.ImportDeadLetters(
                        window.tableId(),
                        batch.partition(),
                        BatchRange.getEarlierRulesKey(entryVersion),
                        List.of(new Command.OffsetRun(batch.baseOffset(), batch.recordCount()))))
            .forEach(mark -> marks.addRecords(mark, timeMillis));
      }
    }
  }

  private static boolean hasResult(
      WindowTable windows, List<PendingInterval> committedParts, Slice slice) {
    return slice.plan().views().stream()
            .flatMap(view -> windows.findNextWindowStart(view.getOutputId()).stream())
            .anyMatch(unpublishedMillis -> unpublishedMillis > slice.startMillis())
        || committedParts.stream()
            .anyMatch(
                part ->
                    part.getWindow().tableId() == slice.tableId()
                        && part.startMillis() < slice.endMillis()
                        && part.endMillis() > slice.startMillis());
  }
}
