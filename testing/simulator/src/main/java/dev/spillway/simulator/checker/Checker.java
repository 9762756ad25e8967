package dev.spillway.simulator.checker;

import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.workload.Batch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * Checks one invariant against its own record of what clients, nodes and disks did. Each method
 * reports an event, and may throw {@link InvariantViolation}.
 */
public interface Checker {
  /**
   * A node has answered an append, whether or not the answer reaches the producer.
   *
   * @param isRetryOfCommitted whether the batch had been acknowledged before this attempt was sent
   */
  default void onAnswer(Batch batch, AppendResult answer, boolean isRetryOfCommitted) {}

  /** A subscriber has read one partition of a published window from some node. */
  default void onRowsRead(PublishedWindows window, int partition, List<String> rows) {}

  /** A client sends the read {@code readId} of a row of the keyed table. */
  default void onRowRequested(int readId) {}

  /** The read {@code readId} has found {@code row}, in its stored form. */
  default void onRowRead(int readId, int product, Optional<String> row) {}

  /** A fault begins. {@code durationMillis} is 0 for one that needs no repair. */
  default void onFault(long durationMillis) {}

  default void onProcessStarted(int nodeId) {}

  default void onInputCommitted(int tableId, InputChunk chunk) {}

  /** A node whose state is {@code state} has sent records of a batch to an executor. */
  default void onRangeSent(int batchId, BatchRange range, SequencerState state) {}

  /** A node whose state is {@code state} has sent a task of {@code plan} to an executor. */
  default void onTaskSent(TablePlan plan, BatchRange firstRange, SequencerState state) {}

  default void onPublished(PublishedWindows windows) {}

  /** {@code isServing}: whether the node answers clients from {@code state}. */
  default void onEntryApplied(int nodeId, SequencerState state, boolean isServing) {}

  /** A node is the first to have applied the latest entry of {@code state}. */
  default void onNewState(SequencerState state) {}

  /** The position and limit of {@code bytes} are those of the synced range in its file. */
  default void onSynced(int nodeId, String path, ByteBuffer bytes) {}

  default void onDeleted(int nodeId, String path) {}

  /** Every batch has been acknowledged or abandoned, and every window has been read. */
  default void checkAtEnd() {}
}
