package dev.spillway.log.state;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.input.InputBatch;
import dev.spillway.log.state.window.DeadLetterWindow;
import dev.spillway.log.state.window.PendingWindow;
import dev.spillway.log.state.window.Slice;
import java.util.ArrayList;
import java.util.List;

/**
 * A committed result group of a table's dead letters, whose input a late view has not aggregated
 * yet. After an upgrade, other records of that input can be invalid.
 */
public record FinalDeadLetters(PendingWindow window, int group) {
  public static List<FinalDeadLetters> listGroups(WindowTable windows) {
    List<FinalDeadLetters> groups = new ArrayList<>();
    for (PendingWindow window : windows.getPendingWindows()) {
      if (window instanceof DeadLetterWindow
          && window.getSlices().stream().anyMatch(Slice::awaitsViewDeadLetters)) {
        window
            .getResults()
            .getCommitted()
            .keySet()
            .forEach(group -> groups.add(new FinalDeadLetters(window, group)));
      }
    }
    return groups;
  }

  /** Returns the chunks that hold the rows. */
  public List<Long> listChunkIds() {
    return window.getResult(group).stream()
        .flatMap(result -> result.chunk().stream())
        .map(ChunkDescriptor::chunkId)
        .toList();
  }

  /** Gives each record of its input the mark {@link BatchRange#FINAL_TABLE_DEAD_LETTERS}. */
  void markInput(ImportedDeadLetters marks, long timeMillis) {
    window.getSlices().stream()
        .flatMap(slice -> slice.getUnits().stream())
        .filter(window.getDeadLetterStage().getUnitFilter(group))
        .flatMap(unit -> unit.getChunks().stream())
        .flatMap(chunk -> chunk.getBatches().stream())
        .forEach(batch -> marks.addRecords(createMark(batch), timeMillis));
  }

  private Command.ImportDeadLetters createMark(InputBatch batch) {
    return new Command.ImportDeadLetters(
        window.tableId(),
        batch.partition(),
        BatchRange.FINAL_TABLE_DEAD_LETTERS,
        List.of(new Command.OffsetRun(batch.baseOffset(), batch.recordCount())));
  }
}
