package dev.spillway.log;

import java.util.Optional;

/** Decides whether a node accepts new batches. Called on the main loop. */
@FunctionalInterface
public interface Admission {
  /** Returns why the next batch should be refused. It is asked after each admitted batch. */
  Optional<String> findRefusalReason();

  /** Called when {@code batch} enters a chunk. The sequencer may still drop it as a duplicate. */
  default void onAdmitted(long chunkId, ProducerBatch batch) {}
}
