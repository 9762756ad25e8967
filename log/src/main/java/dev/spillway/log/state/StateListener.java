package dev.spillway.log.state;

import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.input.SliceInput;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.window.DiscardedWindows;
import dev.spillway.log.state.window.Slice;
import java.util.List;

/** Observes a {@link SequencerState} while it applies an entry. It must not change the state. */
public interface StateListener {
  StateListener NONE = new StateListener() {};

  default void onInputCommitted(Slice slice, SliceInput unit, InputChunk chunk) {}

  /** Gives the outcome of each batch of an input chunk, in order. */
  default void onBatchesSequenced(
      long chunkId, List<BatchDescriptor> batches, List<AppendResult> outcomes) {}

  /** Called once for each proposal of a node, when it is accepted or finally rejected. */
  default void onProposalApplied(long proposalId, boolean isAccepted) {}

  default void onPublished(int streamId, PublishedWindows windows) {}

  default void onViewDropped(DiscardedWindows windows) {}
}
