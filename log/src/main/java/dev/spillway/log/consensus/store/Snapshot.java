package dev.spillway.log.consensus.store;

import dev.spillway.log.state.SequencerState;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The content of a Raft snapshot. MicroRaft requires it at once, at an index of its choice, so it
 * is a state that was encoded a little earlier and the entries that were applied since.
 */
public record Snapshot(ByteBuffer base, List<ByteBuffer> entries) {
  public SequencerState decode() {
    SequencerState state = SequencerState.decodeSnapshot(base);
    entries.forEach(state::applyEncoded);
    return state;
  }
}
