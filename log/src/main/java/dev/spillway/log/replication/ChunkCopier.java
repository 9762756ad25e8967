package dev.spillway.log.replication;

import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.storage.ChunkStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Fetches and stores the chunks that {@link ChunkRepair} asks for, a few at a time. It tells the
 * sequencer which of them no node has, and for which this node has no space.
 */
final class ChunkCopier {
  private static final int MAX_ACTIVE_BYTES = 8 << 20;
  private static final long COPY_TIMEOUT_MILLIS = 5_000;

  /** A shorter chunk counts with this length, which limits the active copies to 16. */
  private static final int MIN_COPY_BYTES = MAX_ACTIVE_BYTES / 16;

  /** The owner of the copies. */
  interface Listener {
    /** Returns whether a copy that has waited in the queue is still to be made. */
    boolean isCopyRequired(ChunkDescriptor chunk);

    void onStored(long chunkId);

    /** Called at the end of each attempt, whatever its outcome. */
    void onAttemptEnded(long chunkId);
  }

  private final int localId;
  private final LogEnvironment environment;
  private final ChunkStore store;
  private final ChunkFetcher fetcher;
  private final Supplier<SequencerState> state;
  private final Listener listener;
  private final TransferQueue copies = new TransferQueue(MAX_ACTIVE_BYTES, this::startCopy);

  /** Unavailable chunks have their own queue, so that they starve no other. */
  private final TransferQueue searches = new TransferQueue(MAX_ACTIVE_BYTES, this::startCopy);

  private final Map<Long, Long> deadlineMillisByChunk = new HashMap<>();
  private final Set<Long> unreportedChunkIds = new TreeSet<>();
  private final Set<Long> unstorableChunkIds = new TreeSet<>();

  /** The unavailable chunks that would block this node's drain, although it has no copy. */
  private final Set<Long> abandonedChunkIds = new TreeSet<>();

  ChunkCopier(
      int localId,
      LogEnvironment environment,
      ChunkStore store,
      ChunkFetcher fetcher,
      Supplier<SequencerState> state,
      Listener listener) {
    this.localId = localId;
    this.environment = environment;
    this.store = store;
    this.fetcher = fetcher;
    this.state = state;
    this.listener = listener;
  }

  /** Does nothing if the chunk is queued or being copied. */
  void enqueue(ChunkDescriptor chunk) {
    if (!copies.contains(chunk.chunkId()) && !searches.contains(chunk.chunkId())) {
      (isUnavailable(chunk) ? searches : copies)
          .add(chunk.chunkId(), Math.max(MIN_COPY_BYTES, chunk.length()));
    }
  }

  /** Ends the attempts that take too long, and submits what the others have found. */
  void step(Consumer<Command> submitter) {
    long nowMillis = environment.clock().getMonotonicMillis();
    deadlineMillisByChunk.entrySet().stream()
        .filter(entry -> entry.getValue() <= nowMillis)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::endAttempt);
    if (!unreportedChunkIds.isEmpty()) {
      submitter.accept(new Command.MarkUnavailable(List.copyOf(unreportedChunkIds)));
      unreportedChunkIds.clear();
    }
    if (!unstorableChunkIds.isEmpty()) {
      submitter.accept(new Command.RemoveReplicas(localId, List.copyOf(unstorableChunkIds)));
      unstorableChunkIds.clear();
    }
    if (!abandonedChunkIds.isEmpty()) {
      submitter.accept(new Command.AbandonReplicas(localId, List.copyOf(abandonedChunkIds)));
      abandonedChunkIds.clear();
    }
  }

  private void startCopy(long chunkId) {
    deadlineMillisByChunk.put(
        chunkId, environment.clock().getMonotonicMillis() + COPY_TIMEOUT_MILLIS);
    ChunkDescriptor descriptor =
        state.get().getChunks().find(chunkId).filter(listener::isCopyRequired).orElse(null);
    if (descriptor == null) {
      // Ending it at once would work through a long queue of such chunks in one turn of the loop.
      environment.mainLoop().execute(() -> endAttempt(chunkId));
    } else if (canStore(descriptor)) {
      fetchAndStore(descriptor);
    } else {
      // A local copy whose last read failed needs no space, and may be readable again.
      store.read(
          chunkId,
          descriptor.checksum(),
          _ -> {
            if (!isStored(descriptor)
                && descriptor.replicas().size() > 1
                && descriptor.replicas().contains(localId)) {
              unstorableChunkIds.add(chunkId);
            }
            environment.mainLoop().execute(() -> endAttempt(chunkId));
          });
    }
  }

  private void fetchAndStore(ChunkDescriptor descriptor) {
    long chunkId = descriptor.chunkId();
    var _ =
        fetcher
            .searchChunk(chunkId)
            .thenAcceptAsync(
                chunk -> {
                  if (chunk.isPresent() && canStore(descriptor)) {
                    store.write(
                        chunk.get(),
                        () -> {
                          listener.onStored(chunkId);
                          endAttempt(chunkId);
                        });
                    return;
                  }
                  boolean exists = state.get().getChunks().contains(chunkId);
                  if (chunk.isEmpty() && exists && !isUnavailable(descriptor)) {
                    unreportedChunkIds.add(chunkId);
                  } else if (chunk.isEmpty() && exists && blocksDrainWithoutCopy(descriptor)) {
                    abandonedChunkIds.add(chunkId);
                  }
                  endAttempt(chunkId);
                },
                environment.mainLoop());
  }

  private void endAttempt(long chunkId) {
    deadlineMillisByChunk.remove(chunkId);
    listener.onAttemptEnded(chunkId);
    copies.finish(chunkId);
    searches.finish(chunkId);
  }

  /** A copy that cannot be read now may be the last one, so the drain must wait for it. */
  private boolean blocksDrainWithoutCopy(ChunkDescriptor chunk) {
    return state.get().getMembership().findByNodeId(localId).filter(Member::isDraining).isPresent()
        && chunk.replicas().contains(localId)
        && !store.mayContain(chunk.chunkId(), chunk.checksum());
  }

  private boolean isUnavailable(ChunkDescriptor chunk) {
    return state.get().getChunks().isUnavailable(chunk.chunkId());
  }

  private boolean isStored(ChunkDescriptor chunk) {
    return store.contains(chunk.chunkId(), chunk.checksum());
  }

  private boolean canStore(ChunkDescriptor chunk) {
    return isStored(chunk) || store.hasSpaceForRepair(chunk.length());
  }
}
