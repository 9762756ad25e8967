package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.MergeTarget;
import dev.spillway.dataflow.memory.MemoryBudget;
import dev.spillway.dataflow.runtime.ComputeQueue;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.ResultChunk;
import dev.spillway.engine.RowChunkMerger;
import dev.spillway.engine.plan.RowView;
import dev.spillway.log.state.window.Compaction;
import dev.spillway.log.state.window.StateSegment;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One node's work on one key group of a compaction of a keyed table. The segments are sorted, so it
 * merges them as streams, and needs no temporary file. It merges one chunk ahead of the one that is
 * being committed. Main loop only.
 */
final class RowCompactionTask implements Compactor.Task {
  /** The open chunks may take this share of the memory limit. */
  private static final int POOL_DIVISOR = 3;

  private final NodeContext context;
  private final Compaction compaction;
  private final MergeTarget target;
  private final ResultSender sender;
  private final ComputeQueue.Sequence work;
  private final MemoryBudget.Reservation memory;

  /** By the index of their segment. */
  private final List<Deque<StateSegment.Chunk>> unreadChunks;

  /** Used by {@link #work}, and by the main loop while that is idle. */
  private final RowChunkMerger merger;

  private volatile RowChunkMerger.@Nullable Output nextOutput;

  /** The sender's wait for {@link #nextOutput}. */
  private @Nullable Runnable onOutput;

  private int chunkCount;
  private boolean isSending;
  private boolean isClosed;

  RowCompactionTask(
      NodeContext context,
      Compaction compaction,
      MergeTarget target,
      Scheduler thread,
      ResultSender sender) {
    this.context = context;
    this.compaction = compaction;
    this.target = target;
    this.sender = sender;
    work = context.computeQueue().createSequence(thread, () -> Long.MAX_VALUE);
    unreadChunks =
        compaction.getInputs().stream()
            .<Deque<StateSegment.Chunk>>map(
                input -> new ArrayDeque<>(input.chunksByGroup().get(target.group())))
            .toList();
    merger =
        new RowChunkMerger(
            compaction.tableId(),
            unreadChunks.stream().map(Deque::size).toList(),
            context
                .getState()
                .getWindows()
                .findTableLog(compaction.tableId())
                .orElseThrow()
                .hasEarlierChanges(compaction.getInputs()),
            sender.getChunkBytes());
    onOutput = this::startSending;
    memory =
        context
            .memory()
            .packBudget()
            .createReservation(target.outputId().encode(), computeOpenBytes(compaction, target));
    memory.start(() -> mergeNext(null));
  }

  /** Any other compaction goes through a table, which can spill. */
  static boolean canRun(NodeContext context, Compaction compaction, MergeTarget target) {
    return compaction
            .getStages()
            .getFirst()
            .getDefinition()
            .findView()
            .filter(RowView::isRowView)
            .isPresent()
        && computeOpenBytes(compaction, target)
            <= context.memory().pool().getLimitBytes() / POOL_DIVISOR;
  }

  private static long computeOpenBytes(Compaction compaction, MergeTarget target) {
    return compaction.getInputs().stream()
        .map(input -> input.chunksByGroup().get(target.group()))
        .mapToLong(chunks -> chunks.stream().mapToInt(StateSegment.Chunk::length).max().orElse(0))
        .sum();
  }

  @Override
  public boolean isRead() {
    return isSending;
  }

  @Override
  public void resume() {}

  @Override
  public void close() {
    isClosed = true;
    work.abandonWork();
    memory.release();
  }

  /** {@code content} is the chunk that the merger is missing, if there is one. */
  private void mergeNext(@Nullable ByteBuffer content) {
    work.submit(
        0,
        () -> {
          Optional.ofNullable(content).ifPresent(merger::addChunk);
          return merger.tryMergeChunk();
        },
        output -> output.ifPresentOrElse(this::offerOutput, this::readMissingChunk));
  }

  /** A read fails only if the compaction has ended, which deletes its inputs. */
  private void readMissingChunk() {
    if (!isClosed) {
      long chunkId =
          unreadChunks.get(merger.findMissingSegment().orElseThrow()).removeFirst().chunkId();
      var _ = context.log().readChunk(chunkId).thenAcceptAsync(this::mergeNext, context.mainLoop());
    }
  }

  private void offerOutput(RowChunkMerger.Output output) {
    nextOutput = output;
    Runnable waiting = onOutput;
    onOutput = null;
    if (waiting != null && !isClosed) {
      waiting.run();
    }
  }

  private void startSending() {
    isSending = true;
    sender.send(
        new ResultSender.Result(
            target,
            compaction.getStages().getFirst(),
            work,
            false,
            0,
            this::takeChunk,
            memory::release,
            this::awaitOutput));
  }

  private void awaitOutput(Runnable onReady) {
    if (nextOutput == null) {
      onOutput = onReady;
    } else {
      onReady.run();
    }
  }

  /** Runs in {@link #work}. */
  private ResultChunk takeChunk(int unusedTargetBytes) {
    RowChunkMerger.Output output = Objects.requireNonNull(nextOutput);
    nextOutput = null;
    if (!output.isLast()) {
      context.mainLoop().execute(() -> mergeNext(null));
    }
    return CompactionTask.createChunk(
        compaction, chunkCount++, output.isLast(), output.content(), output.changeCount());
  }
}
