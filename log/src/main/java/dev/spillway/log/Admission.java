package dev.spillway.log;

import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.Refusal;
import dev.spillway.log.state.producer.AppendResult;
import java.util.List;

/** Decides whether a node accepts new batches. Called on the main loop. */
@FunctionalInterface
public interface Admission {
  /** What happens to a batch. */
  sealed interface Decision {
    Decision ADMITTED = new Admitted();

    /** It enters the chunk. The sequencer may still drop it as a duplicate. */
    record Admitted() implements Decision {}

    /** It gets {@code outcome}, unless it is a retry of a committed batch. */
    record Rejected(AppendResult outcome) implements Decision {}
  }

  Decision admitBatch(long chunkId, ProducerBatch batch);

  /** Called when the log refuses a batch for a cause of its own, without asking. */
  default void onRefused(Refusal refusal) {}

  /**
   * Called when a chunk of admitted batches starts its replication. From then on {@link
   * ReplicatedLog#readChunk} returns its content.
   */
  default void onSealed(long chunkId, List<BatchDescriptor> batches) {}
}
