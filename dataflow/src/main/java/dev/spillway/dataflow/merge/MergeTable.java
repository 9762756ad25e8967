package dev.spillway.dataflow.merge;

import dev.spillway.codec.FormatException;
import dev.spillway.dataflow.admission.TableSize;
import dev.spillway.dataflow.exchange.MergeTarget;
import dev.spillway.dataflow.runtime.ComputeQueue;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.dataflow.runtime.RecordCounts;
import dev.spillway.engine.ResultChunk;
import dev.spillway.engine.ResultEncoder;
import dev.spillway.engine.StateSize;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.ExpensiveCalls;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.stage.Stage;
import dev.spillway.engine.stage.StageInput;
import dev.spillway.log.state.PendingInterval;
import dev.spillway.log.state.PendingStage;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The table of one merge, and the work on it, which runs in order on one compute thread. */
final class MergeTable {
  private static final Logger LOG = LoggerFactory.getLogger(MergeTable.class);

  /** Encoding a row costs about ten times as much as ranking it. */
  private static final int MAX_INLINE_RESULT_BYTES = ComputeQueue.MAX_INLINE_TABLE_BYTES / 32;

  private final MergeTarget target;
  private final PendingStage stage;
  private final Stage definition;
  private final PendingInterval interval;

  /** The rows that wait for the thread of an expensive view. They count as this table's state. */
  private final AtomicLong isolatedRowBytes = new AtomicLong();

  private final ComputeQueue.Sequence work;
  private final MergeSpill spill;
  private boolean isClosed;

  /** Used by {@link #work} only. It exists from the first contribution until the result. */
  private @Nullable WindowMerger merger;

  /** Used by {@link #work} only. It holds the table from the first chunk until the last. */
  private @Nullable ResultEncoder resultEncoder;

  private volatile TableSize size = TableSize.EMPTY;

  MergeTable(NodeContext context, Scheduler thread, MergeTarget target, PendingStage stage) {
    this.target = target;
    this.stage = stage;
    definition = stage.getDefinition();
    interval = stage.getInterval();
    ComputeQueue queue = context.computeQueue();
    work =
        isExpensive(definition)
            ? queue.createIsolatedSequence(thread, () -> size, isolatedRowBytes)
            : queue.createSequence(thread, () -> size);
    spill = new MergeSpill(context.spillArea(), thread, () -> !isClosed && !queue.isClosed());
  }

  /** Returns whether ending the merge evaluates {@link ExpensiveCalls}. */
  static boolean isExpensive(Stage stage) {
    return ExpensiveCalls.streamCalls(stage.listFinalExpressions()).findAny().isPresent();
  }

  /** Includes the spilled groups, so that admission refuses input as if they were in memory. */
  TableSize getSize() {
    return size.combine(TableSize.forBuffers(isolatedRowBytes.get()));
  }

  /** Returns whether the table must not grow, because its groups cannot move to the disk. */
  boolean isBlocked() {
    return spill.isBlocked();
  }

  /** The compute queue does not bound the rows of an expensive view, so they go one at a time. */
  boolean canAcceptBlock() {
    return !isBlocked() && isolatedRowBytes.get() == 0;
  }

  void retrySpill() {
    if (isBlocked()) {
      work.execute(() -> spillIfNeeded(0));
    }
  }

  /** Deletes the temporary file after the submitted work. */
  void close() {
    isClosed = true;
  }

  void add(ByteBuffer rows, boolean isUrgent) {
    work.submitRows(rows, isUrgent, this::merge);
  }

  /**
   * Release 0.2.0 could store a pane of another version of the view. It would end the node at every
   * start, so only this merge stops.
   */
  void addPane(ByteBuffer chunk) {
    work.submitRows(
        chunk,
        false,
        rows -> {
          try {
            merge(rows);
          } catch (FormatException e) {
            LOG.error(
                "View {} cannot continue and must be dropped: a pane of its window at {} does not match its definition ({})",
                interval.getWindow().getName(),
                Instant.ofEpochMilli(interval.startMillis()),
                e.getMessage());
            work.abandonWork();
          }
        });
  }

  void addCounts(long recordCount, long deadLetterCount) {
    work.execute(() -> getOrCreateMerger().addCounts(recordCount, deadLetterCount));
  }

  void clear() {
    work.execute(
        () -> {
          merger = null;
          releaseState();
        });
  }

  /** Ends the merge in rows or a pane. {@code onEncoded} runs before the last chunk is sent. */
  ResultSender.Result finish(Stage.Committing committing, int partitionCount, Runnable onEncoded) {
    Partitioning partitioning = interval.getWindow().getPartitioning(partitionCount);
    long expectedCount = stage.getRecordCount(target.group());
    return new ResultSender.Result(
        target,
        stage,
        work,
        isExpensive(definition),
        getMaxInlineFinishBytes(),
        chunkBytes -> encodeChunk(committing, expectedCount, partitioning, chunkBytes),
        onEncoded);
  }

  /** Ends the merge in a contribution to each group of the next stage. */
  void forward(Stage.Forwarding forwarding, Consumer<List<ByteBuffer>> callback) {
    long expectedCount = stage.getRecordCount(target.group());
    KeyGroups consumerGroups = stage.getConsumer().getKeyGroups();
    work.submit(
        getMaxInlineFinishBytes(),
        () -> {
          size = TableSize.EMPTY;
          List<ByteBuffer> outputs =
              forwarding.forward(
                  takeMerger(expectedCount),
                  interval.startMillis(),
                  interval.endMillis(),
                  consumerGroups);
          releaseState();
          return outputs;
        },
        callback);
  }

  private void merge(ByteBuffer rows) {
    WindowMerger table = getOrCreateMerger();
    boolean readsUnits = definition.listInputs().contains(new StageInput.Units());
    if (readsUnits) {
      spillIfNeeded(rows.remaining());
    }
    definition.addRows(table, rows);
    StateSize stateSize = table.computeSize(readsUnits ? stage.getKeyGroups().count() : 0);
    size = spill.addSpilledSize(stateSize, table.getKeyCount());
  }

  private void spillIfNeeded(int addedBytes) {
    if (merger != null && definition.findView().isPresent()) {
      spill.spillIfNeeded(merger, merger.computeSize(stage.getKeyGroups().count()), addedBytes);
    }
  }

  private void releaseState() {
    size = TableSize.EMPTY;
    spill.deleteFile();
  }

  private WindowMerger getOrCreateMerger() {
    if (merger == null) {
      merger = definition.createTable();
    }
    return merger;
  }

  private ResultChunk encodeChunk(
      Stage.Committing committing, long expectedCount, Partitioning partitioning, int chunkBytes) {
    if (resultEncoder == null) {
      resultEncoder =
          committing.finish(
              takeMerger(expectedCount),
              interval.startMillis(),
              interval.endMillis(),
              partitioning);
    }
    ResultChunk chunk = resultEncoder.encodeChunk(chunkBytes);
    if (chunk.isLast()) {
      resultEncoder = null;
      releaseState();
    }
    return chunk;
  }

  private WindowMerger takeMerger(long expectedCount) {
    WindowMerger table = getOrCreateMerger();
    RecordCounts.check(target, table.getRecordCount(), expectedCount);
    merger = null;
    return table;
  }

  /** String functions can cost any amount per group, so they never run on the main loop. */
  private int getMaxInlineFinishBytes() {
    boolean hasStringFunction =
        definition.listFinalExpressions().stream()
            .anyMatch(expression -> expression.containsMatch(MergeTable::isStringFunction));
    if (hasStringFunction) {
      return 0;
    }
    return definition instanceof Stage.Committing
        ? MAX_INLINE_RESULT_BYTES
        : ComputeQueue.MAX_INLINE_TABLE_BYTES;
  }

  private static boolean isStringFunction(Expression expression) {
    return expression.arguments().stream()
        .anyMatch(argument -> argument.type().kind() == TypeKind.STRING);
  }
}
