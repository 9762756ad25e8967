package dev.spillway.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.engine.batch.RecordValues;
import dev.spillway.log.state.AppendResult;
import dev.spillway.log.state.AppendResult.Status;
import dev.spillway.log.state.ProducerKey;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Appends the batches of a Kafka client that regroups its records on a retry. If a batch starts
 * with stored records and continues with new ones, neither success nor failure is true of all of
 * them, so the new ones are stored first.
 */
public final class OverlapResolver {
  private final Function<ProducerBatch, CompletableFuture<AppendResult>> appender;
  private final Executor executor;

  /** {@code executor} decompresses overlapping batches, so it should not be the main loop. */
  public OverlapResolver(
      Function<ProducerBatch, CompletableFuture<AppendResult>> appender, Executor executor) {
    this.appender = appender;
    this.executor = executor;
  }

  /** The outcome is {@link Status#OVERLAP} only if the new records cannot be stored alone. */
  public CompletableFuture<AppendResult> append(ProducerBatch batch) {
    return appender
        .apply(batch)
        .thenCompose(
            outcome ->
                outcome.status() == Status.OVERLAP
                    ? completedFuture(outcome)
                        .thenComposeAsync(overlap -> appendNewRecords(batch, overlap), executor)
                    : completedFuture(outcome));
  }

  private CompletableFuture<AppendResult> appendNewRecords(
      ProducerBatch batch, AppendResult overlap) {
    int storedCount = overlap.storedRecordCount();
    Optional<ByteBuffer> suffix =
        RecordValues.removeFirstRecords(batch.batch(), batch.recordCount(), storedCount);
    if (suffix.isEmpty()) {
      return completedFuture(overlap);
    }
    ProducerKey key = batch.key();
    int newCount = batch.recordCount() - storedCount;
    return append(
            ProducerBatch.forKafka(
                batch.tableId(),
                batch.partition(),
                ProducerKey.forKafka(
                    key.producerId(), key.epoch(), key.getNextSequence(storedCount)),
                newCount,
                suffix.get(),
                true))
        .thenApply(outcome -> extendOutcome(outcome, overlap));
  }

  /** Turns the outcome of the new records into one that is true of the whole batch. */
  private static AppendResult extendOutcome(AppendResult outcome, AppendResult overlap) {
    return switch (outcome.status()) {
      case COMMITTED, DUPLICATE, OLD_DUPLICATE ->
          AppendResult.reject(
              Status.OLD_DUPLICATE, "all records are stored, some by an earlier batch");
      case REFUSED, SEQUENCE_GAP, UNAVAILABLE ->
          AppendResult.reject(Status.UNAVAILABLE, overlap.message() + "; " + outcome.message());
      case OVERLAP, TOO_LARGE, OUT_OF_ORDER, STALE_EPOCH, CONFLICT, UNKNOWN_TABLE -> overlap;
    };
  }
}
