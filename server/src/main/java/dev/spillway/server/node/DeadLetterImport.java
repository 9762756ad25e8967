package dev.spillway.server.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.spillway.engine.BatchRange;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.UnavailableException;
import dev.spillway.log.state.Command;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.Slice;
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
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** Marks are part of the replicated state, so they must fit the heap. */
  private static final int MAX_MARK_COUNT = 100_000;

  private static final Logger LOG = LoggerFactory.getLogger(DeadLetterImport.class);

  /** Blocks until any node has finished the import. */
  void importDeadLetters() throws IOException, InterruptedException {
    while (!log.isRemoved() && log.read(SequencerState::isImportingDeadLetters).join()) {
      try {
        markRecords(log.read(state -> List.copyOf(state.getWindows().getSlices())).join());
        log.submit(new Command.FinishDeadLetterImport()).join();
      } catch (CompletionException e) {
        // A chunk can be archived or expire while it is read.
        if (!(e.getCause() instanceof UnavailableException
            || e.getCause() instanceof NoSuchElementException)) {
          throw e;
        }
        LOG.info(
            "Cannot import the dead letters of release 0.1.0 yet: {}", e.getCause().getMessage());
        Thread.sleep(RETRY_DELAY);
      }
    }
  }

  private void markRecords(List<Slice> slices) throws IOException {
    long startMillis = slices.stream().mapToLong(Slice::startMillis).min().orElse(Long.MAX_VALUE);
    long offset =
        log.call(_ -> results.findOffset(ResultStreams.DEAD_LETTERS, 0, startMillis))
            .join()
            .map(ResultStreams.TimedOffset::offset)
            .orElse(Long.MAX_VALUE);
    long endOffset = results.getOffsetRange(ResultStreams.DEAD_LETTERS, 0).join().endOffset();
    int markCount = 0;
    while (offset < endOffset && markCount < MAX_MARK_COUNT) {
      ResultStreams.FetchResult fetched = fetchBatch(offset);
      offset = Math.max(offset + 1, fetched.range().startOffset());
      List<CompletableFuture<Boolean>> commits = new ArrayList<>();
      for (var batch : MemoryRecords.readableRecords(fetched.batches()).batches()) {
        offset = Math.max(offset, batch.nextOffset());
        for (var row : batch) {
          findMark(JSON.readTree(StandardCharsets.UTF_8.decode(row.value()).toString()), slices)
              .ifPresent(mark -> commits.add(log.submit(mark)));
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

  private ResultStreams.FetchResult fetchBatch(long offset) {
    return log.call(
            _ ->
                results.fetch(
                    ResultStreams.DEAD_LETTERS, 0, offset, 1, Long.MAX_VALUE, _ -> true, _ -> true))
        .join();
  }

  private static Optional<Command> findMark(JsonNode row, List<Slice> slices) {
    long arrivalMillis = Instant.parse(row.required("arrival_time").asText()).toEpochMilli();
    for (Slice slice : slices) {
      if (slice.startMillis() <= arrivalMillis
          && arrivalMillis < slice.endMillis()
          && slice.plan().table().name().equals(row.required("table").asText())) {
        JsonNode viewName = row.required("view");
        List<Integer> outputIds =
            viewName.isNull()
                ? List.of(-slice.tableId())
                : slice.plan().views().stream()
                    .filter(view -> view.name().equals(viewName.asText()))
                    .map(ViewDefinition::id)
                    .toList();
        return Optional.of(
            new Command.Condemn(
                slice.tableId(),
                row.required("partition").asInt(),
                row.required("offset").asLong(),
                BatchRange.PUBLISHED_REASON,
                outputIds));
      }
    }
    return Optional.empty();
  }
}
