package dev.spillway.server.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.log.ProducerBatch;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.producer.AppendResult.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Appends the {@link SourceBatches} of one Kafka batch, without the records that are stored. */
final class SourceAppender {
  private final Function<ProducerBatch, CompletableFuture<AppendResult>> appender;
  private final Executor executor;

  /** {@code executor} decompresses overlapping batches, so it should not be the main loop. */
  SourceAppender(
      Function<ProducerBatch, CompletableFuture<AppendResult>> appender, Executor executor) {
    this.appender = appender;
    this.executor = executor;
  }

  /** Returns the first failure, if any. A retry then repeats the stored batches without effect. */
  CompletableFuture<AppendResult> appendBatches(List<ProducerBatch> batches) {
    var futures = batches.stream().map(this::appendBatch).toList();
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                futures.stream()
                    .map(CompletableFuture::join)
                    .filter(outcome -> !outcome.isAcknowledged())
                    .findFirst()
                    .orElseGet(futures.getFirst()::join));
  }

  private CompletableFuture<AppendResult> appendBatch(ProducerBatch batch) {
    return appender
        .apply(batch)
        .thenCompose(
            outcome ->
                outcome.status() == Status.OVERLAP
                    ? completedFuture(outcome.storedEndOffset())
                        .thenComposeAsync(
                            offset -> appendBatch(SourceBatches.removeRecordsBefore(batch, offset)),
                            executor)
                    : completedFuture(outcome));
  }
}
