package dev.spillway.server.migration;

import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.FinalDeadLetters;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.window.Slice;
import dev.spillway.server.api.ResultStreams;
import dev.spillway.server.log.LogAccess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks the records that an earlier release made dead letters, in input that a view still needs, so
 * that they are neither counted nor published twice. See {@link
 * SequencerState#isImportingDeadLetters}. Every node does so, and a repeated mark has no effect.
 */
record DeadLetterImport(LogAccess log, ResultStreams results) {
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private static final Logger LOG = LoggerFactory.getLogger(DeadLetterImport.class);

  record Input(TablePlan plan, long startMillis, long endMillis) {}

  private record UnpublishedRows(List<Long> chunkIds, List<Input> slices) {}

  /** Blocks until any node has finished the import. */
  void importDeadLetters() throws IOException, InterruptedException {
    while (!log.isRemoved() && log.read(SequencerState::isImportingDeadLetters).join()) {
      try {
        markRecords(
            results, log.read(DeadLetterImport::listInput).join(), this::isChunkLost, log::submit);
        markUnpublishedRecords();
        log.submit(new Command.FinishDeadLetterImport()).join();
      } catch (CompletionException e) {
        if (!DeadLetterRow.isRetriable(e)) {
          throw e;
        }
        LOG.info(
            "Cannot import the dead letters of the earlier release yet: {}",
            String.valueOf(e.getCause()));
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private void markUnpublishedRecords() throws IOException {
    for (UnpublishedRows rows : log.read(DeadLetterImport::listUnpublishedRows).join()) {
      DeadLetterMarks marks = new DeadLetterMarks(rows.slices);
      for (long chunkId : rows.chunkIds) {
        if (!isChunkLost(chunkId)) {
          DeadLetterRow.decodeRows(log.call(current -> current.readChunk(chunkId)).join(), 0)
              .forEach(marks::addRow);
          if (!submitMarks(marks, log::submit)) {
            return;
          }
        }
      }
    }
  }

  /** Returns false if another node has finished the import. */
  private static boolean submitMarks(
      DeadLetterMarks marks, Function<Command, CompletableFuture<Boolean>> submitter) {
    List<CompletableFuture<Boolean>> commits =
        marks.removeCommands().stream().map(submitter).toList();
    return commits.stream().allMatch(CompletableFuture::join);
  }

  private static List<UnpublishedRows> listUnpublishedRows(SequencerState state) {
    return FinalDeadLetters.listGroups(state.getWindows()).stream()
        .map(
            group ->
                new UnpublishedRows(
                    group.listChunkIds(), copySlices(group.window().getSlices().stream())))
        .toList();
  }

  /** Only release 0.1.0 published dead letters before all views had aggregated their input. */
  private static List<Input> listInput(SequencerState state) {
    return copySlices(state.getWindows().getSlices().stream().filter(Slice::hasJointDeadLetters));
  }

  private static List<Input> copySlices(Stream<Slice> slices) {
    return slices
        .map(slice -> new Input(slice.plan(), slice.startMillis(), slice.endMillis()))
        .toList();
  }

  private boolean isChunkLost(long chunkId) {
    return log.read(state -> state.getChunks().contains(chunkId) && state.isChunkLost(chunkId))
        .join();
  }

  /** Skips the rows of lost chunks, so that their records get a new outcome. */
  static void markRecords(
      ResultStreams results,
      List<Input> slices,
      LongPredicate isChunkLost,
      Function<Command, CompletableFuture<Boolean>> submitter)
      throws IOException {
    long startMillis = slices.stream().mapToLong(Input::startMillis).min().orElse(Long.MAX_VALUE);
    DeadLetterMarks marks = new DeadLetterMarks(slices);
    DeadLetterRow.readPublishedRows(
        results,
        startMillis,
        isChunkLost,
        rows -> {
          rows.forEach(marks::addRow);
          return submitMarks(marks, submitter);
        });
  }
}
