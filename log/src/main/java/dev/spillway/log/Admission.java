package dev.spillway.log;

import dev.spillway.log.state.BatchDescriptor;
import java.util.List;
import java.util.Optional;

/** Decides whether a node accepts new batches. Called on the main loop. */
@FunctionalInterface
public interface Admission {
  /** Returns why the next batch should be refused. It is asked after each admitted batch. */
  Optional<String> findRefusalReason();

  /** Called when {@code batch} enters a chunk. The sequencer may still drop it as a duplicate. */
  default void onAdmitted(long chunkId, ProducerBatch batch) {}

  /**
   * Called when a chunk of admitted batches starts its replication. From then on {@link
   * ReplicatedLog#readChunk} returns its content.
   */
  default void onSealed(long chunkId, List<BatchDescriptor> batches) {}
}
