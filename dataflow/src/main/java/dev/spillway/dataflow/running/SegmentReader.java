package dev.spillway.dataflow.running;

import dev.spillway.dataflow.memory.MemoryBudget;
import dev.spillway.dataflow.runtime.ComputeQueue;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.plan.VirtualGroupRange;
import dev.spillway.log.state.window.StateSegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Reads a range of keys from consecutive segments, a few chunks ahead, and passes it on in time
 * order. Main loop only.
 */
public final class SegmentReader {
  private static final int MAX_CONCURRENT_READS = 4;

  private final NodeContext context;
  private final int budgetOwnerId;
  private final ComputeQueue.Sequence work;
  private final Listener listener;
  private final LongFunction<CompletableFuture<ByteBuffer>> chunkSource;
  private final Deque<SegmentPart> unreadParts = new ArrayDeque<>();

  /** The parts that have been started and not consumed, in order. */
  private final Deque<Read> reads = new ArrayDeque<>();

  private long endMillis;
  private boolean isInsideSegment;
  private boolean isConsuming;
  private boolean isEnded;

  /** The destination of the blocks. */
  public interface Listener {
    /** Returns whether more blocks may follow now. If not, call {@link #resume} later. */
    boolean canAcceptBlocks();

    /** Runs in the reader's work. */
    void onBlock(PaneBlock block);

    /**
     * Runs on the main loop after the last block, or when a chunk turns out to be deleted.
     *
     * @param endMillis the end of the last segment that was passed on whole, or 0
     * @param isInsideSegment whether a part of the next one was passed on too
     */
    void onEnd(long endMillis, boolean isInsideSegment);
  }

  private static final class Read {
    final SegmentPart part;
    final MemoryBudget.Reservation reservation;
    List<CompletableFuture<ByteBuffer>> contents = List.of();
    boolean isDone;

    Read(SegmentPart part, MemoryBudget.Reservation reservation) {
      this.part = part;
      this.reservation = reservation;
    }
  }

  /**
   * Reads nothing before {@link #resume}.
   *
   * @param budgetOwnerId the reads of one such id wait for each other when memory is short
   */
  public SegmentReader(
      NodeContext context,
      int budgetOwnerId,
      List<StateSegment> segments,
      VirtualGroupRange range,
      ComputeQueue.Sequence work,
      Listener listener) {
    this(context, budgetOwnerId, segments, range, work, listener, context.log()::readChunk);
  }

  /** {@code chunkSource} returns a chunk by its id, or the part of it that the listener needs. */
  public SegmentReader(
      NodeContext context,
      int budgetOwnerId,
      List<StateSegment> segments,
      VirtualGroupRange range,
      ComputeQueue.Sequence work,
      Listener listener,
      LongFunction<CompletableFuture<ByteBuffer>> chunkSource) {
    this.chunkSource = chunkSource;
    this.context = context;
    this.budgetOwnerId = budgetOwnerId;
    this.work = work;
    this.listener = listener;
    segments.forEach(segment -> unreadParts.addAll(SegmentPart.listParts(segment, range)));
  }

  /** Starts what is possible now. */
  public void resume() {
    while (!isEnded
        && !unreadParts.isEmpty()
        && reads.size() < MAX_CONCURRENT_READS
        && listener.canAcceptBlocks()) {
      SegmentPart part = unreadParts.removeFirst();
      MemoryBudget budget = context.memory().readBudget();
      Read read = new Read(part, budget.createReservation(budgetOwnerId, part.getByteCount()));
      reads.add(read);
      read.reservation.start(() -> startRead(read));
    }
  }

  /** Stops reading. One part may still be passed on, and {@link Listener#onEnd} is not called. */
  public void cancel() {
    isEnded = true;
    // The waiting ones are the latest. They go first, or a release would start them.
    reads.reversed().forEach(read -> read.reservation.release());
    reads.clear();
  }

  private void startRead(Read read) {
    read.contents =
        read.part.chunks().stream().map(chunk -> chunkSource.apply(chunk.chunkId())).toList();
    var _ =
        CompletableFuture.allOf(read.contents.toArray(CompletableFuture[]::new))
            .whenComplete(
                (_, _) ->
                    context
                        .mainLoop()
                        .execute(
                            () -> {
                              read.isDone = true;
                              consumeNext();
                            }));
  }

  private void consumeNext() {
    Read read = reads.peekFirst();
    if (read == null || !read.isDone || isConsuming || context.computeQueue().isClosed()) {
      return;
    }
    if (read.contents.stream().anyMatch(CompletableFuture::isCompletedExceptionally)) {
      end();
      return;
    }
    isConsuming = true;
    List<ByteBuffer> contents = read.contents.stream().map(CompletableFuture::join).toList();
    work.submit(
        0,
        () -> {
          read.part.decodeBlocks(contents).forEach(listener::onBlock);
          return read;
        },
        this::finishRead);
  }

  private void finishRead(Read read) {
    if (isEnded) {
      return;
    }
    isConsuming = false;
    reads.removeFirst();
    read.reservation.release();
    isInsideSegment = !read.part.isLast();
    endMillis = isInsideSegment ? endMillis : read.part.segment().endMillis();
    if (reads.isEmpty() && unreadParts.isEmpty()) {
      end();
    } else {
      resume();
      consumeNext();
    }
  }

  private void end() {
    cancel();
    listener.onEnd(endMillis, isInsideSegment);
  }
}
