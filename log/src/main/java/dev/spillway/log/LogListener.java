package dev.spillway.log;

import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.input.SliceInput;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.window.DiscardedWindows;
import dev.spillway.log.state.window.Slice;

/** Observes a {@link ReplicatedLog} on the main loop. */
public interface LogListener {
  /**
   * This node's incarnation has ended, or its state was replaced by a snapshot. Everything derived
   * from the earlier state is void. {@link #onMembershipChanged} follows once it has a new one.
   */
  default void onReset() {}

  /** Called first for an entry or a snapshot with a new feature level, and for the first one. */
  default void onFeatureLevel(int level) {}

  /** Called for the input of every node, after the whole entry is applied. */
  default void onInputCommitted(Slice slice, SliceInput unit, InputChunk chunk) {}

  /** Called after the entry's input, and after {@link #onReset} if this node was fenced. */
  default void onMembershipChanged() {}

  /** A stream of the {@link ResultIndex} has new windows. */
  default void onPublished(int streamId, PublishedWindows windows) {}

  default void onViewDropped(DiscardedWindows windows) {}

  /** Called last for each entry. */
  default void onEntryApplied() {}
}
