package dev.spillway.log.replication;

import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.Cancellable;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a committed chunk from this node or from its replicas. If one is late, the next is asked
 * too, and the first answer counts.
 */
public final class ChunkFetcher {
  /** The wait after every source was asked, for the first round. It grows with each. */
  private static final long ROUND_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long MAX_ROUND_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Any number of subscribers read results, so those fetches are queued. The router bounds the
   * fetches of input.
   */
  private static final long MAX_ACTIVE_BYTES_PER_QUEUE = 8 << 20;

  /** Shorter chunks have their own queue, so that readers of large results do not delay them. */
  private static final int LARGE_CHUNK_BYTES = 512 << 10;

  private static final class Fetch {
    final CompletableFuture<DiskRecord> result = new CompletableFuture<>();
    final ArrayDeque<Integer> untried = new ArrayDeque<>();
    final Set<Integer> lackingNodeIds = new HashSet<>();
    CompletableFuture<Optional<DiskRecord>> search = new CompletableFuture<>();
    boolean hasReader;
    int source;
    int roundCount;

    long requestNanos;

    /** There is none while the fetch is queued. */
    @Nullable Cancellable timer;

    void cancelTimer() {
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
    }
  }

  private final int localId;
  private final LogEnvironment environment;
  private final ResponseMonitor monitor;
  private final ChunkProtocol protocol;
  private final Supplier<SequencerState> state;
  private final Map<Long, Fetch> fetches = new LinkedHashMap<>();
  private final TransferQueue smallResults =
      new TransferQueue(MAX_ACTIVE_BYTES_PER_QUEUE, this::askNext);
  private final TransferQueue largeResults =
      new TransferQueue(MAX_ACTIVE_BYTES_PER_QUEUE, this::askNext);

  public ChunkFetcher(
      int localId,
      LogEnvironment environment,
      ChunkProtocol protocol,
      ResponseMonitor monitor,
      Supplier<SequencerState> state) {
    this.localId = localId;
    this.environment = environment;
    this.monitor = monitor;
    this.protocol = protocol;
    this.state = state;
  }

  /**
   * Keeps trying while the chunk exists, and then fails with {@link
   * java.util.NoSuchElementException}.
   */
  public CompletableFuture<DiskRecord> fetch(long chunkId) {
    return joinFetch(
        chunkId,
        fetch -> {
          fetch.hasReader = true;
          return fetch.result;
        });
  }

  /**
   * Returns nothing once the chunk is deleted, or all responsive nodes have answered without it.
   */
  CompletableFuture<Optional<DiskRecord>> searchChunk(long chunkId) {
    return joinFetch(chunkId, fetch -> fetch.search);
  }

  private <T> T joinFetch(long chunkId, Function<Fetch, T> subscriber) {
    boolean isNew = !fetches.containsKey(chunkId);
    T future = subscriber.apply(fetches.computeIfAbsent(chunkId, _ -> new Fetch()));
    if (isNew) {
      enqueueRound(chunkId);
    }
    return future;
  }

  public void onFetched(int nodeId, long chunkId, Optional<DiskRecord> chunk) {
    Fetch fetch = fetches.get(chunkId);
    if (fetch == null) {
      return;
    }
    if (chunk.isPresent() && matchesDescriptor(chunkId, chunk.get())) {
      if (nodeId != localId && nodeId == fetch.source && fetch.timer != null) {
        monitor.recordDuration(environment.clock().getMonotonicNanos() - fetch.requestNanos);
      }
      removeFetch(chunkId);
      fetch.result.complete(chunk.get());
      fetch.search.complete(chunk);
    } else {
      onLackingNode(nodeId, chunkId, fetch);
    }
  }

  private void onLackingNode(int nodeId, long chunkId, Fetch fetch) {
    fetch.lackingNodeIds.add(nodeId);
    List<Integer> remainingIds =
        state.get().getMembership().getResponsiveMembers().stream()
            .map(Member::nodeId)
            .filter(id -> !fetch.lackingNodeIds.contains(id))
            .toList();
    if (remainingIds.isEmpty()) {
      fetch.search.complete(Optional.empty());
      fetch.search = new CompletableFuture<>();
      fetch.lackingNodeIds.clear();
      if (!fetch.hasReader) {
        removeFetch(chunkId);
        return;
      }
    }
    if (!fetch.hasReader && nodeId == fetch.source && fetch.untried.isEmpty()) {
      fetch.untried.addAll(remainingIds);
    }
    if (nodeId == fetch.source && !fetch.untried.isEmpty()) {
      askNext(chunkId);
    }
  }

  private boolean matchesDescriptor(long chunkId, DiskRecord chunk) {
    return state
        .get()
        .getChunks()
        .find(chunkId)
        .filter(expected -> expected.checksum() == chunk.getChecksum())
        .isPresent();
  }

  private void startTimer(long chunkId, Fetch fetch, long timeoutNanos) {
    fetch.timer =
        environment
            .mainLoop()
            .schedule(timeoutNanos, () -> onTimeout(chunkId, fetch, timeoutNanos));
  }

  private void onTimeout(long chunkId, Fetch fetch, long timeoutNanos) {
    fetch.timer = null;
    if (fetch.untried.isEmpty()) {
      enqueueRound(chunkId);
    } else if (monitor.hasAnsweredWithin(fetch.source, timeoutNanos)
        && environment.clock().getMonotonicNanos() - fetch.requestNanos < ROUND_TIMEOUT_NANOS) {
      // The source is sending earlier chunks, so a second one would only share this node's link.
      startTimer(chunkId, fetch, timeoutNanos);
    } else {
      askNext(chunkId);
    }
  }

  /** Each round is queued anew, so that a chunk without a live replica blocks no other. */
  private void enqueueRound(long chunkId) {
    if (ProposalId.getKind(chunkId) == ProposalKind.INPUT) {
      askNext(chunkId);
      return;
    }
    dequeue(chunkId);
    int length = state.get().getChunks().getLength(chunkId);
    (length < LARGE_CHUNK_BYTES ? smallResults : largeResults).add(chunkId, length);
  }

  private void removeFetch(long chunkId) {
    Objects.requireNonNull(fetches.remove(chunkId)).cancelTimer();
    dequeue(chunkId);
  }

  private void dequeue(long chunkId) {
    smallResults.finish(chunkId);
    largeResults.finish(chunkId);
  }

  private void askNext(long chunkId) {
    Fetch fetch = Objects.requireNonNull(fetches.get(chunkId));
    ChunkDescriptor chunk = state.get().getChunks().find(chunkId).orElse(null);
    if (chunk == null) {
      removeFetch(chunkId);
      fetch.search.complete(Optional.empty());
      fetch.result.completeExceptionally(
          new java.util.NoSuchElementException(
              "chunk " + ProposalId.format(chunkId) + " is deleted"));
      return;
    }
    if (fetch.untried.isEmpty()) {
      fetch.untried.addAll(listSources(chunk, fetch.roundCount++));
    }
    fetch.source = fetch.untried.removeFirst();
    fetch.requestNanos = environment.clock().getMonotonicNanos();
    int roundCount = fetch.untried.isEmpty() ? fetch.roundCount : fetch.roundCount - 1;
    fetch.cancelTimer();
    startTimer(
        chunkId,
        fetch,
        monitor.getTimeoutNanos(chunk.length())
            + Math.min(MAX_ROUND_TIMEOUT_NANOS, roundCount * ROUND_TIMEOUT_NANOS));
    protocol.requestFetch(fetch.source, chunk);
  }

  /**
   * Input is read by another node when its origin is slow, so only late nodes come after the
   * origin. Later rounds ask every live node: one that is not listed may still hold a copy.
   */
  private Set<Integer> listSources(ChunkDescriptor chunk, int round) {
    Membership membership = state.get().getMembership();
    int originId =
        ProposalId.getKind(chunk.chunkId()) == ProposalKind.INPUT
            ? membership
                .findByIncarnation(ProposalId.getIncarnation(chunk.chunkId()))
                .map(Member::nodeId)
                .orElse(-1)
            : -1;
    Map<Integer, Integer> penalties = new LinkedHashMap<>();
    for (int nodeId : chunk.replicas()) {
      if (round > 0 || membership.findByNodeId(nodeId).filter(Member::isLive).isPresent()) {
        penalties.put(nodeId, (monitor.isLate(nodeId) ? 2 : 0) + (nodeId == originId ? 1 : 0));
      }
    }
    Set<Integer> sources = new LinkedHashSet<>(List.of(localId));
    penalties.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .forEach(entry -> sources.add(entry.getKey()));
    if (round > 1) {
      membership.getLiveMembers().forEach(member -> sources.add(member.nodeId()));
    }
    return sources;
  }
}
