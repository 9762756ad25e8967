package dev.spillway.log.consensus.raft;

import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.store.Snapshot;
import dev.spillway.log.state.SequencerState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Encodes the sequencer's state without stopping Raft, from a copy that follows it on the snapshot
 * thread. Methods and callbacks run on the consensus loop. See journal/snapshots.md.
 */
public final class StateEncoder {
  private static final int ENTRIES_PER_TASK = 32;

  /** The state after {@code entryCount} entries. */
  public record EncodedState(long entryCount, ByteBuffer bytes) {}

  private final LogEnvironment environment;
  private List<ByteBuffer> unsentEntries = new ArrayList<>();

  /** Used on the snapshot thread only. */
  private SequencerState copy = new SequencerState();

  StateEncoder(LogEnvironment environment) {
    this.environment = environment;
  }

  void apply(ByteBuffer entry) {
    unsentEntries.add(entry);
    if (unsentEntries.size() >= ENTRIES_PER_TASK) {
      sendEntries();
    }
  }

  void install(Snapshot snapshot) {
    unsentEntries.clear();
    environment.snapshotWriter().execute(() -> copy = snapshot.decode());
  }

  /** Gives {@code callback} the state as it is now, later. */
  void encode(Consumer<EncodedState> callback) {
    sendEntries();
    environment
        .snapshotWriter()
        .execute(
            () -> {
              EncodedState encoded = new EncodedState(copy.getEntryCount(), copy.encodeSnapshot());
              environment.consensusLoop().execute(() -> callback.accept(encoded));
            });
  }

  private void sendEntries() {
    List<ByteBuffer> entries = unsentEntries;
    unsentEntries = new ArrayList<>();
    environment.snapshotWriter().execute(() -> entries.forEach(copy::applyEncoded));
  }
}
