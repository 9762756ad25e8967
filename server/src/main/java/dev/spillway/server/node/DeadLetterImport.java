package dev.spillway.server.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.engine.BatchRange;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.SequencerState;
import dev.spillway.server.api.ResultStreams;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks the records that release 0.1.0 published as dead letters of input that must be aggregated
 * again, so that they are neither counted nor published twice. See {@link
 * SequencerState#isImportingDeadLetters}. Every node does so, and a repeated mark has no effect.
 */
record DeadLetterImport(LogAccess log, ResultStreams results) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long READ_TIMEOUT_SECONDS = 8;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** Marks are part of the replicated state, so they must fit the heap. */
  private static final int MAX_MARK_COUNT = 100_000;

  private static final Logger LOG = LoggerFactory.getLogger(DeadLetterImport.class);

  record Input(TablePlan plan, long startMillis, long endMillis) {}

  /** Blocks until any node has finished the import. */
  void importDeadLetters() throws IOException, InterruptedException {
    while (!log.isRemoved() && log.read(SequencerState::isImportingDeadLetters).join()) {
      try {
        markRecords(results, log.read(DeadLetterImport::listInput).join(), log::submit);
        log.submit(new Command.FinishDeadLetterImport()).join();
      } catch (CompletionException e) {
        // A chunk can be archived or expire while it is read.
        if (!(e.getCause() instanceof UnavailableException
            || e.getCause() instanceof NoSuchElementException
            || e.getCause() instanceof TimeoutException)) {
          throw e;
        }
        LOG.info(
            "Cannot import the dead letters of release 0.1.0 yet: {}", e.getCause().toString());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private static List<Input> listInput(SequencerState state) {
    return state.getWindows().getSlices().stream()
        .map(slice -> new Input(slice.plan(), slice.startMillis(), slice.endMillis()))
        .toList();
  }

  static void markRecords(
      ResultStreams results,
      List<Input> slices,
      Function<Command, CompletableFuture<Boolean>> submitter)
      throws IOException {
    long startMillis = slices.stream().mapToLong(Input::startMillis).min().orElse(Long.MAX_VALUE);
    long offset =
        awaitRead(results.findOffset(ResultStreams.DEAD_LETTERS, 0, startMillis))
            .map(ResultStreams.TimedOffset::offset)
            .orElse(Long.MAX_VALUE);
    long endOffset = results.getOffsetRange(ResultStreams.DEAD_LETTERS, 0).join().endOffset();
    int markCount = 0;
    while (offset < endOffset && markCount < MAX_MARK_COUNT) {
      ResultStreams.FetchResult fetched =
          awaitRead(
              results.fetch(
                  ResultStreams.DEAD_LETTERS, 0, offset, 1, Long.MAX_VALUE, _ -> true, _ -> true));
      offset = Math.max(offset + 1, fetched.range().startOffset());
      List<CompletableFuture<Boolean>> commits = new ArrayList<>();
      for (var batch : MemoryRecords.readableRecords(fetched.batches()).batches()) {
        offset = Math.max(offset, batch.nextOffset());
        for (var row : batch) {
          findMark(JSON.readTree(StandardCharsets.UTF_8.decode(row.value()).toString()), slices)
              .ifPresent(mark -> commits.add(submitter.apply(mark)));
        }
      }
      commits.forEach(CompletableFuture::join);
      markCount += commits.size();
    }
    if (offset < endOffset) {
      LOG.warn(
          "The records of the dead letters from offset {} to {} may be counted, or be published again",
          offset,
          endOffset - 1);
    }
  }

  private static <T> T awaitRead(CompletableFuture<T> read) {
    return read.orTimeout(READ_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }

  private static Optional<Command> findMark(JsonNode row, List<Input> slices) {
    long arrivalMillis = Instant.parse(row.required("arrival_time").asText()).toEpochMilli();
    for (Input slice : slices) {
      if (slice.startMillis() <= arrivalMillis
          && arrivalMillis < slice.endMillis()
          && slice.plan().table().name().equals(row.required("table").asText())) {
        JsonNode viewName = row.required("view");
        List<Integer> outputIds =
            viewName.isNull()
                ? List.of(-slice.plan().table().id())
                : slice.plan().views().stream()
                    .filter(view -> view.name().equals(viewName.asText()))
                    .map(ViewDefinition::id)
                    .toList();
        return Optional.of(
            new Command.Condemn(
                slice.plan().table().id(),
                row.required("partition").asInt(),
                row.required("offset").asLong(),
                BatchRange.PUBLISHED_REASON,
                outputIds));
      }
    }
    return Optional.empty();
  }
}
