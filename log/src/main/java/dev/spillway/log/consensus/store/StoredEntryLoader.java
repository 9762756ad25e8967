package dev.spillway.log.consensus.store;

import dev.spillway.log.migration.Version4Entries;
import dev.spillway.log.state.SequencerState;
import io.microraft.model.log.LogEntry;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Appends the entries of a Raft file to its image, with {@link Version4Entries} shrunk. Otherwise a
 * log of release 0.2.0 could exceed the heap.
 */
final class StoredEntryLoader {
  /** The state after the entry at {@link #statePosition}, from the first large entry on. */
  private @Nullable SequencerState state;

  private LogPosition statePosition = LogPosition.EMPTY;

  void appendEntry(RaftImage image, LogEntry entry) {
    if (!statePosition.equals(image.getLastPosition())) {
      state = null;
    }
    Object operation = entry.getOperation();
    if (operation instanceof ByteBuffer encoded) {
      operation = loadOperation(image, encoded);
    }
    image.append(
        RaftLogCodec.MODELS
            .createLogEntryBuilder()
            .setIndex(entry.getIndex())
            .setTerm(entry.getTerm())
            .setOperation(operation)
            .build());
    statePosition = image.getLastPosition();
  }

  private ByteBuffer loadOperation(RaftImage image, ByteBuffer encoded) {
    ByteBuffer loaded;
    if (Version4Entries.mayShrink(encoded)) {
      state = state == null ? image.replayEntries() : state;
      loaded = Version4Entries.shrinkEntry(encoded, state);
    } else {
      // A slice would retain the large entries of its record.
      loaded = ByteBuffer.allocate(encoded.remaining()).put(encoded.duplicate()).flip();
    }
    if (state != null) {
      state.applyEncoded(loaded);
    }
    return loaded;
  }
}
