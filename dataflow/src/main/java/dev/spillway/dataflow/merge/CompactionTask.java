package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.exchange.MergeTarget;
import dev.spillway.dataflow.memory.MemoryBudget;
import dev.spillway.dataflow.running.PaneBlock;
import dev.spillway.dataflow.running.SegmentReader;
import dev.spillway.dataflow.running.StateRegistry;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.engine.ResultChunk;
import dev.spillway.engine.stage.Stage;
import dev.spillway.log.state.window.Compaction;
import dev.spillway.log.state.window.PendingStage;
import dev.spillway.log.state.window.StateSegment;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** One node's work on one key group of a {@link Compaction}. Main loop only. */
final class CompactionTask implements Compactor.Task, SegmentReader.Listener {
  /** The table is spilled above this share of the pool, so that it does not displace a state. */
  private static final int POOL_DIVISOR = 8;

  private final NodeContext context;
  private final Compaction compaction;
  private final PendingStage stage;
  private final MergeTarget target;
  private final ResultSender sender;
  private final MergeTable table;
  private final SegmentReader reader;

  /** The blocks to pack. Used by the table's work only. */
  private final Deque<PaneBlock> blocks = new ArrayDeque<>();

  /** The memory of {@link #blocks}. A merge's table is in the pool instead. */
  private final MemoryBudget.Reservation packMemory;

  private boolean isStarted;
  private int chunkCount;
  private boolean isRead;

  CompactionTask(
      NodeContext context,
      Compaction compaction,
      MergeTarget target,
      Scheduler thread,
      ResultSender sender) {
    this.context = context;
    this.compaction = compaction;
    this.target = target;
    this.sender = sender;
    stage = compaction.getStages().getFirst();
    table = new MergeTable(context, thread, target, stage);
    reader =
        new SegmentReader(
            context,
            StateRegistry.BACKGROUND_BUDGET_ID,
            compaction.getInputs(),
            stage.getKeyGroups().getRange(target.group()),
            table.getWork(),
            this);
    long inputBytes =
        compaction.getInputs().stream()
            .flatMap(input -> input.chunksByGroup().get(target.group()).stream())
            .mapToLong(StateSegment.Chunk::length)
            .sum();
    packMemory =
        context.memory().packBudget().createReservation(target.outputId().encode(), inputBytes);
    if (compaction.getKind() == Compaction.Kind.PACK) {
      packMemory.start(this::start);
    } else {
      start();
    }
  }

  private void start() {
    isStarted = true;
    resume();
  }

  @Override
  public boolean isRead() {
    return isRead;
  }

  @Override
  public void resume() {
    if (isStarted) {
      reader.resume();
    }
  }

  @Override
  public void close() {
    reader.cancel();
    table.close();
    packMemory.release();
  }

  @Override
  public boolean canAcceptBlocks() {
    return !table.isBlocked();
  }

  @Override
  public void onBlock(PaneBlock block) {
    if (compaction.getKind() == Compaction.Kind.PACK) {
      blocks.add(block);
      return;
    }
    table.addCountsOnThread(block.recordCount(), block.deadLetterCount(), 0);
    if (block.rows().hasRemaining()) {
      table.addOnThread(block.rows());
      table.spillOnThreadAbove(context.memory().pool().getLimitBytes() / POOL_DIVISOR);
    }
  }

  /** An input is deleted only after the compaction has ended, so an early end needs no action. */
  @Override
  public void onEnd(long endMillis, boolean isInsideSegment) {
    isRead = endMillis == compaction.endMillis();
    if (isRead && compaction.getKind() == Compaction.Kind.PACK) {
      sender.send(
          new ResultSender.Result(
              target, stage, table.getWork(), false, 0, this::packChunk, packMemory::release));
    } else if (isRead) {
      table.finish((Stage.Committing) stage.getDefinition(), 1, sender, () -> {});
    }
  }

  private ResultChunk packChunk(int targetBytes) {
    List<PaneBlock> taken = new ArrayList<>();
    for (long byteCount = 0; byteCount < targetBytes && !blocks.isEmpty(); ) {
      taken.add(blocks.removeFirst());
      byteCount += taken.getLast().getMaxEncodedBytes();
    }
    return createChunk(
        compaction, chunkCount++, blocks.isEmpty(), PaneBlock.encodeAll(taken), taken.size());
  }

  /** Returns a chunk of the result of {@code compaction}, with the counts of all its inputs. */
  static ResultChunk createChunk(
      Compaction compaction, int index, boolean isLast, ByteBuffer content, int rowCount) {
    return new ResultChunk(
        index,
        isLast,
        content,
        rowCount,
        compaction.getRecordCount(),
        compaction.getInputs().stream().mapToLong(StateSegment::deadLetterCount).sum(),
        0,
        0,
        Optional.empty());
  }
}
