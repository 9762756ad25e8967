package dev.spillway.dataflow.table;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.dataflow.memory.MemoryBudget;
import dev.spillway.engine.RowChunk;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.Member;
import dev.spillway.transport.Cancellable;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has a chunk of a keyed table searched by a node that stores it. A hundred keys lie in nearly all
 * chunks of a million rows, so a node with a cold cache would otherwise fetch the whole table. See
 * journal/harder-target.md. Main loop only.
 */
final class ExcerptProtocol {
  /** The next replica is asked after this time, which doubles for each. All answers count. */
  private static final long FIRST_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A request is dropped after this time, by which its sender has turned to other nodes. */
  private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ReplicatedLog log;
  private final MemoryBudget answerBudget;
  private final Scheduler mainLoop;
  private final Executor searchThread;
  private final BiConsumer<Integer, ByteBuffer> sender;
  private final RowCache cache;
  private final Map<RequestId, Request> requests = new HashMap<>();
  private long requestCount;

  /** An answer to an earlier process with the same number is still true of its chunk. */
  private record RequestId(long chunkId, long number) {
    static RequestId readFrom(WireReader reader) {
      return new RequestId(reader.readVarLong(), reader.readVarLong());
    }

    WireWriter startMessage(boolean isAnswer) {
      return new WireWriter().writeBoolean(isAnswer).writeVarLong(chunkId).writeVarLong(number);
    }
  }

  private static final class Request {
    final List<String> keys;
    final Consumer<Optional<ChunkExcerpt>> callback;
    final Deque<Integer> untriedNodeIds = new ArrayDeque<>();
    long timeoutNanos = FIRST_TIMEOUT_NANOS;
    @Nullable Cancellable timer;

    Request(List<String> keys, Consumer<Optional<ChunkExcerpt>> callback) {
      this.keys = keys;
      this.callback = callback;
    }
  }

  ExcerptProtocol(
      ReplicatedLog log,
      Scheduler mainLoop,
      Executor searchThread,
      BiConsumer<Integer, ByteBuffer> sender,
      RowCache cache,
      MemoryBudget answerBudget) {
    this.answerBudget = answerBudget;
    this.log = log;
    this.mainLoop = mainLoop;
    this.searchThread = searchThread;
    this.sender = sender;
    this.cache = cache;
  }

  /** Calls {@code callback} once and later, with nothing if no replica has answered. */
  void requestExcerpt(long chunkId, List<String> keys, Consumer<Optional<ChunkExcerpt>> callback) {
    RequestId id = new RequestId(chunkId, requestCount++);
    Request request = new Request(keys, callback);
    log.getState().getChunks().find(chunkId).stream()
        .flatMap(chunk -> chunk.replicas().stream())
        .flatMap(nodeId -> log.getState().getMembership().findByNodeId(nodeId).stream())
        .filter(Member::isResponsive)
        .forEach(member -> request.untriedNodeIds.add(member.nodeId()));
    requests.put(id, request);
    askNextReplica(id, request);
  }

  private void askNextReplica(RequestId id, Request request) {
    Integer nodeId = request.untriedNodeIds.poll();
    if (nodeId == null) {
      mainLoop.execute(() -> finishRequest(id, Optional.empty()));
      return;
    }
    request.timer = mainLoop.schedule(request.timeoutNanos, () -> askNextReplica(id, request));
    request.timeoutNanos *= 2;
    sender.accept(
        nodeId,
        id.startMessage(false)
            .writeList(request.keys, (key, output) -> output.writeString(key))
            .toBuffer());
  }

  private void finishRequest(RequestId id, Optional<ChunkExcerpt> excerpt) {
    Request request = requests.remove(id);
    if (request != null) {
      Optional.ofNullable(request.timer).ifPresent(Cancellable::cancel);
      request.callback.accept(excerpt);
    }
  }

  void receiveMessage(int senderId, WireReader reader) {
    boolean isAnswer = reader.readBoolean();
    RequestId id = RequestId.readFrom(reader);
    if (isAnswer) {
      finishRequest(id, reader.readOptional(ChunkExcerpt::readFrom));
    } else {
      answerRequest(senderId, id, reader.readList(WireReader::readString));
    }
  }

  /** The answer is empty if the chunk is deleted, or this node has not applied its commit. */
  private void answerRequest(int senderId, RequestId id, List<String> keys) {
    RowChunk cached = cache.findChunk(id.chunkId);
    if (cached != null) {
      sendAnswer(senderId, id, keys, cached);
      return;
    }
    int chunkBytes = log.getState().getChunks().getLength(id.chunkId);
    MemoryBudget.Reservation memory = answerBudget.createReservation(senderId, 2L * chunkBytes);
    Cancellable timer = mainLoop.schedule(ANSWER_TIMEOUT_NANOS, memory::release);
    memory.start(
        () -> {
          var _ =
              loadChunk(id.chunkId)
                  .whenCompleteAsync(
                      (chunk, _) -> {
                        sendAnswer(senderId, id, keys, chunk);
                        timer.cancel();
                        memory.release();
                      },
                      mainLoop);
        });
  }

  private CompletableFuture<RowChunk> loadChunk(long chunkId) {
    RowChunk cached = cache.findChunk(chunkId);
    return cached == null
        ? log.readChunk(chunkId)
            .thenApplyAsync(content -> cache.addChunk(chunkId, content), searchThread)
        : CompletableFuture.completedFuture(cached);
  }

  private void sendAnswer(int nodeId, RequestId id, List<String> keys, @Nullable RowChunk chunk) {
    Optional<ChunkExcerpt> excerpt =
        Optional.ofNullable(chunk).map(rows -> ChunkExcerpt.create(rows, keys));
    sender.accept(
        nodeId, id.startMessage(true).writeOptional(excerpt, ChunkExcerpt::writeTo).toBuffer());
  }
}
