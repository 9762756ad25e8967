package dev.spillway.log;

import dev.spillway.log.state.BatchDescriptor;
import java.util.List;
import java.util.Optional;

/** Decides whether a node accepts new batches. Called on the main loop. */
@FunctionalInterface
public interface Admission {
  /** Returns why the next batch should be refused. It is asked after each admitted batch. */
  Optional<String> findRefusalReason();

  /**
   * Accounts for {@code batch}, which then enters the chunk, or returns why it is too large ever to
   * be admitted. The sequencer may still drop it as a duplicate.
   */
  default Optional<String> admitBatch(long chunkId, ProducerBatch batch) {
    return Optional.empty();
  }

  /**
   * Called when a chunk of admitted batches starts its replication. From then on {@link
   * ReplicatedLog#readChunk} returns its content.
   */
  default void onSealed(long chunkId, List<BatchDescriptor> batches) {}
}
