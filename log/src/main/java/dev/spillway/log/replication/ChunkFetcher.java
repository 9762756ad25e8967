package dev.spillway.log.replication;

import dev.spillway.log.state.ChunkDescriptor;
import dev.spillway.log.state.Member;
import dev.spillway.log.state.Membership;
import dev.spillway.log.state.ProposalId;
import dev.spillway.log.state.ProposalKind;
import dev.spillway.log.state.SequencerState;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.Clock;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads a committed chunk from this node or, failing that, from each of its replicas in turn. */
public final class ChunkFetcher {
  private static final long FIRST_TIMEOUT_MILLIS = 100;
  private static final long MAX_TIMEOUT_MILLIS = 2_000;
  private static final int BYTES_PER_MILLI = 20_000;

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
    int source;
    int roundCount;

    /** There is no timeout while the fetch is queued. */
    long timeoutAtMillis;
  }

  private final int localId;
  private final Clock clock;
  private final ChunkProtocol protocol;
  private final Supplier<SequencerState> state;
  private final Map<Long, Fetch> fetches = new LinkedHashMap<>();
  private final TransferQueue smallResults =
      new TransferQueue(MAX_ACTIVE_BYTES_PER_QUEUE, this::askNext);
  private final TransferQueue largeResults =
      new TransferQueue(MAX_ACTIVE_BYTES_PER_QUEUE, this::askNext);

  public ChunkFetcher(
      int localId, Clock clock, ChunkProtocol protocol, Supplier<SequencerState> state) {
    this.localId = localId;
    this.clock = clock;
    this.protocol = protocol;
    this.state = state;
  }

  /**
   * Keeps trying while the chunk exists, and then fails with {@link
   * java.util.NoSuchElementException}.
   */
  public CompletableFuture<DiskRecord> fetch(long chunkId) {
    Fetch fetch = fetches.get(chunkId);
    if (fetch == null) {
      fetch = new Fetch();
      fetches.put(chunkId, fetch);
      enqueueRound(chunkId, fetch);
    }
    return fetch.result;
  }

  public void onFetched(int nodeId, long chunkId, Optional<DiskRecord> chunk) {
    Fetch fetch = fetches.get(chunkId);
    if (fetch == null) {
      return;
    }
    if (chunk.isPresent()) {
      removeFetch(chunkId);
      fetch.result.complete(chunk.get());
    } else if (nodeId == fetch.source && !fetch.untried.isEmpty()) {
      askNext(chunkId);
    }
  }

  public void retryOverdue() {
    long nowMillis = clock.getMonotonicMillis();
    for (long chunkId : List.copyOf(fetches.keySet())) {
      Fetch fetch = fetches.get(chunkId);
      if (fetch != null && nowMillis >= fetch.timeoutAtMillis) {
        if (fetch.untried.isEmpty()) {
          enqueueRound(chunkId, fetch);
        } else {
          askNext(chunkId);
        }
      }
    }
  }

  /** Each round is queued anew, so that a chunk without a live replica blocks no other. */
  private void enqueueRound(long chunkId, Fetch fetch) {
    if (ProposalId.getKind(chunkId) == ProposalKind.INPUT) {
      askNext(chunkId);
      return;
    }
    fetch.timeoutAtMillis = Long.MAX_VALUE;
    dequeue(chunkId);
    int length = state.get().getChunks().getLength(chunkId);
    (length < LARGE_CHUNK_BYTES ? smallResults : largeResults).add(chunkId, length);
  }

  private void removeFetch(long chunkId) {
    fetches.remove(chunkId);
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
      fetch.result.completeExceptionally(
          new java.util.NoSuchElementException(
              "chunk " + ProposalId.format(chunkId) + " is deleted"));
      return;
    }
    if (fetch.untried.isEmpty()) {
      fetch.untried.addAll(listSources(chunk, fetch.roundCount++));
    }
    fetch.source = fetch.untried.removeFirst();
    long timeoutMillis = Math.min(MAX_TIMEOUT_MILLIS, FIRST_TIMEOUT_MILLIS * fetch.roundCount);
    fetch.timeoutAtMillis =
        clock.getMonotonicMillis() + timeoutMillis + chunk.length() / BYTES_PER_MILLI;
    protocol.requestFetch(fetch.source, chunk);
  }

  /** Later rounds ask every live node: one that is not listed may still hold a copy. */
  private Set<Integer> listSources(ChunkDescriptor chunk, int round) {
    Membership membership = state.get().getMembership();
    Set<Integer> sources = new LinkedHashSet<>(List.of(localId));
    for (int nodeId : chunk.replicas()) {
      if (round > 0 || membership.findByNodeId(nodeId).filter(Member::isLive).isPresent()) {
        sources.add(nodeId);
      }
    }
    if (round > 1) {
      membership.getLiveMembers().forEach(member -> sources.add(member.nodeId()));
    }
    return sources;
  }
}
