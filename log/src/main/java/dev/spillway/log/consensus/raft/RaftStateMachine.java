package dev.spillway.log.consensus.raft;

import dev.spillway.codec.Release;
import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.consensus.raft.StateEncoder.EncodedState;
import dev.spillway.log.consensus.store.RaftLogCodec;
import dev.spillway.log.consensus.store.Snapshot;
import dev.spillway.log.consensus.store.SnapshotFiles;
import dev.spillway.log.state.SequencerState;
import io.microraft.statemachine.StateMachine;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies committed entries to a replica's copy of the state, and supplies its snapshots. */
public final class RaftStateMachine implements StateMachine {
  private final LogEnvironment environment;
  private final Release release;
  private final RaftReplica replica;
  private final SnapshotSchedule snapshotSchedule;
  private final SnapshotFiles snapshotFiles;
  private final StateEncoder encoder;
  private final EntryHistory history = new EntryHistory();
  private SequencerState state = new SequencerState();
  private OptionalLong clockOffsetMillis = OptionalLong.empty();
  private Optional<EncodedState> preparedState = Optional.empty();
  private Runnable onApplied = () -> {};
  private boolean hasFailed;

  RaftStateMachine(
      Release release,
      LogEnvironment environment,
      RaftReplica replica,
      SnapshotSchedule snapshotSchedule,
      SnapshotFiles snapshotFiles) {
    this.environment = environment;
    this.release = release;
    this.replica = replica;
    this.snapshotSchedule = snapshotSchedule;
    this.snapshotFiles = snapshotFiles;
    encoder = new StateEncoder(environment);
  }

  SequencerState getState() {
    return state;
  }

  public EntryHistory getHistory() {
    return history;
  }

  /** Returns the latest entry's time less the monotonic time at which it was applied. */
  public OptionalLong getClockOffsetMillis() {
    return clockOffsetMillis;
  }

  public void setOnApplied(Runnable onApplied) {
    this.onApplied = onApplied;
  }

  /** Gives {@code callback} the present state later, unless the replica has stopped by then. */
  public void encodeState(Consumer<EncodedState> callback) {
    encoder.encode(
        encoded -> {
          if (!replica.isTerminated()) {
            callback.accept(encoded);
          }
        });
  }

  /** Encodes and writes the base of the next snapshot on the snapshot thread. */
  void prepareSnapshot(Runnable onPrepared) {
    encodeState(
        encoded ->
            snapshotFiles.prepare(
                encoded.bytes(),
                () -> {
                  preparedState = Optional.of(encoded);
                  onPrepared.run();
                }));
  }

  @Override
  public @Nullable Object runOperation(long commitIndex, Object operation) {
    runOrHalt(
        commitIndex,
        () -> {
          replica.recordCommit();
          if (operation instanceof ByteBuffer entry) {
            applyEntry(commitIndex, entry);
          } else if (operation instanceof RaftLogCodec.NewTerm(int term)) {
            replica.onTermCommitted(term);
          }
        });
    return null;
  }

  /** MicroRaft would log a failure and continue on a state that has diverged. */
  private void runOrHalt(long commitIndex, Runnable change) {
    if (hasFailed) {
      return;
    }
    try {
      change.run();
    } catch (RuntimeException | AssertionError e) {
      hasFailed = true;
      environment
          .consensusLoop()
          .execute(
              () -> {
                throw new IllegalStateException(
                    "failed to apply Raft entry " + commitIndex + ": " + e.getMessage(), e);
              });
    }
  }

  private void applyEntry(long commitIndex, ByteBuffer entry) {
    state.applyEncoded(entry);
    state.checkLevelNotAbove(release);
    history.add(state.getEntryCount(), entry);
    encoder.apply(entry);
    if (snapshotSchedule.startPreparation(commitIndex)) {
      prepareSnapshot(() -> {});
    }
    clockOffsetMillis =
        OptionalLong.of(state.getTimeMillis() - environment.clock().getMonotonicMillis());
    onApplied.run();
  }

  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
    if (hasFailed) {
      throw new IllegalStateException("the state at index " + commitIndex + " has diverged");
    }
    chunkConsumer.accept(
        preparedState
            .flatMap(
                base ->
                    history
                        .findAfter(base.entryCount())
                        .map(entries -> new Snapshot(base.bytes(), entries)))
            .orElseGet(() -> new Snapshot(state.encodeSnapshot(), List.of())));
    preparedState = Optional.empty();
  }

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {
    Snapshot snapshot = (Snapshot) chunks.getFirst();
    runOrHalt(
        commitIndex,
        () -> {
          state = snapshot.decode();
          state.checkLevelNotAbove(release);
          encoder.install(snapshot);
          history.clear();
        });
  }

  @Override
  public Object getNewTermOperation() {
    return new RaftLogCodec.NewTerm(replica.getTerm());
  }
}
