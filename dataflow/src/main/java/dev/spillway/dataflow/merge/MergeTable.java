package dev.spillway.dataflow.merge;

import dev.spillway.codec.FormatException;
import dev.spillway.dataflow.exchange.MergeTarget;
import dev.spillway.dataflow.exchange.SpilledRows;
import dev.spillway.dataflow.memory.MemoryBudget;
import dev.spillway.dataflow.memory.MemoryPool;
import dev.spillway.dataflow.memory.SpillFile;
import dev.spillway.dataflow.runtime.ComputeQueue;
import dev.spillway.dataflow.runtime.NodeContext;
import dev.spillway.dataflow.runtime.RecordCounts;
import dev.spillway.engine.ResultChunk;
import dev.spillway.engine.ResultEncoder;
import dev.spillway.engine.WindowMerger;
import dev.spillway.engine.plan.ExpensiveCalls;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.TypeKind;
import dev.spillway.engine.stage.Stage;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.PendingStage;
import dev.spillway.transport.Scheduler;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The table of one merge, and the work on it, which runs in order on one compute thread. */
final class MergeTable {
  private static final Logger LOG = LoggerFactory.getLogger(MergeTable.class);

  /** Encoding a row costs about ten times as much as ranking it. */
  private static final int MAX_INLINE_RESULT_BYTES = ComputeQueue.MAX_INLINE_TABLE_BYTES / 32;

  /** A table above this share of the pool is too large to be encoded at once. */
  private static final int HANDOVER_DIVISOR = 8;

  private final NodeContext context;
  private final MergeTarget target;
  private final PendingStage stage;
  private final Stage definition;
  private final PendingInterval interval;
  private final long windowStartMillis;
  private final boolean isExpensive;

  /** The rows that wait for the thread of an expensive view. They count as this table's state. */
  private final AtomicLong isolatedRowBytes = new AtomicLong();

  private final ComputeQueue.Sequence work;
  private final List<Scheduler> helperThreads;
  private final MergeSpill spill;
  private final MergeJoins joins;
  private final MemoryPool.Account account;

  /** The memory of the blocks and pane chunks that are requested and not merged yet. */
  private final Set<MemoryBudget.Reservation> reads = new LinkedHashSet<>();

  /** Whether a group can be above {@link MergeSpill#MAX_SMALL_GROUP_BYTES}. */
  private boolean mayHaveLargeGroup;

  /** The forwarded rows of a spilled table, by consumer group. They are in {@link #outputFile}. */
  private List<List<SpillFile.Block>> outputBlocks = List.of();

  private volatile @Nullable SpillFile outputFile;

  /** Used by {@link #work} only. It exists from the first contribution until the result. */
  private @Nullable WindowMerger merger;

  /** Used by {@link #work} only. It holds the table from the first chunk until the last. */
  private @Nullable ResultEncoder resultEncoder;

  /** The chunks of a table that has gone to the {@link #successor}. Used by {@link #work} only. */
  private final Deque<ResultChunk> encodedChunks = new ArrayDeque<>();

  private volatile @Nullable Consumer<WindowMerger> successor;
  private volatile long keyCount;

  /** One contribution of a {@link Stage.Forwarding} stage. */
  record Output(ByteBuffer rows, Optional<SpilledRows> spilledRows) {}

  MergeTable(NodeContext context, Scheduler thread, MergeTarget target, PendingStage stage) {
    this.context = context;
    this.target = target;
    this.stage = stage;
    definition = stage.getDefinition();
    interval = stage.getInterval();
    windowStartMillis = interval.getWindowStartMillis();
    ComputeQueue queue = context.computeQueue();
    isExpensive = isExpensive(definition);
    work =
        isExpensive
            ? queue.createIsolatedSequence(thread, this::getInlineBytes, isolatedRowBytes)
            : queue.createSequence(thread, this::getInlineBytes);
    helperThreads = context.threads().listHelperThreads(thread);
    spill = new MergeSpill(context, interval.getWindow().tableId(), thread, work, () -> merger);
    account = spill.getAccount();
    joins = new MergeJoins(context, stage, work, spill, this::getOrCreateMerger);
  }

  /** Returns whether ending the merge evaluates {@link ExpensiveCalls}. */
  static boolean isExpensive(Stage stage) {
    return ExpensiveCalls.streamCalls(stage.listFinalExpressions()).findAny().isPresent();
  }

  /** Returns the memory of the table and its waiting rows that the pool cannot reclaim. */
  long getPinnedBytes() {
    return account.getPinnedBytes() + getIsolatedRowBytes();
  }

  long getIsolatedRowBytes() {
    return isolatedRowBytes.get();
  }

  /** Returns a lower bound of the keys, which is exact unless the table has spilled. */
  long getKeyCount() {
    return Math.max(keyCount, spill.getMaxRunKeyCount());
  }

  /** Returns whether the table is on the disk, so that discarding it would free no memory. */
  boolean isSpilled() {
    return spill.hasRuns() && !account.hasFailedSpill();
  }

  /** Returns whether the table must not grow, because its groups cannot move to the disk. */
  boolean isBlocked() {
    return account.isBlocked();
  }

  /** Returns whether the blocks of the forwarded output have proved unreadable. */
  boolean hasLostOutput() {
    SpillFile file = outputFile;
    return file != null && file.isDeleted();
  }

  /** Returns whether {@link #startRead} may be called now. */
  boolean canStartRead() {
    return context.computeQueue().canStartTasks() && !isBlocked();
  }

  /**
   * Runs {@code read} once the node has memory for its {@code byteCount}, possibly inside the call.
   * It gets a callback for the main loop, to be run after its rows are added. {@link #clear} and
   * {@link #close} cancel it.
   */
  void startRead(long byteCount, Consumer<Runnable> read) {
    MemoryBudget.Reservation reservation =
        context.memory().readBudget().createReservation(target.outputId().encode(), byteCount);
    reads.add(reservation);
    Runnable release =
        () -> {
          reads.remove(reservation);
          reservation.release();
        };
    reservation.start(() -> read.accept(() -> work.submit(0, () -> release, Runnable::run)));
  }

  /** Frees the memory. The temporary files are deleted after the submitted work. */
  void close() {
    cancelReads();
    joins.cancel();
    spill.close();
  }

  void add(ByteBuffer rows, boolean isUrgent) {
    recordRowSize(rows);
    work.submitRows(rows, isUrgent, this::merge);
  }

  /**
   * Release 0.2.0 could store a pane of another version of the view. It would end the node at every
   * start, so only this merge stops.
   */
  void addPane(ByteBuffer chunk) {
    recordRowSize(chunk);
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

  ComputeQueue.Sequence getWork() {
    return work;
  }

  /** As {@link #add}, for a task that runs on the table's thread while it has no other work. */
  void addOnThread(ByteBuffer rows) {
    recordRowSize(rows);
    merge(rows);
  }

  /** As {@link #addOnThread}. */
  void addCountsOnThread(long recordCount, long deadLetterCount, long deadLetterDigest) {
    getOrCreateMerger().addCounts(recordCount, deadLetterCount);
    getOrCreateMerger().addDeadLetterDigest(deadLetterDigest);
  }

  /** As {@link #addOnThread}. */
  void spillOnThreadAbove(long byteCount) {
    if (account.getMemoryBytes() > byteCount) {
      account.spillNow();
    }
  }

  /**
   * Makes {@link #finish} encode all chunks at once, and then pass the table to {@code consumer} on
   * the main loop. It does neither if the table is large or spilled.
   */
  void setSuccessor(Consumer<WindowMerger> consumer) {
    successor = consumer;
  }

  void clear() {
    cancelReads();
    work.execute(
        () -> {
          merger = null;
          releaseState();
        });
  }

  /**
   * Ends the merge in rows or a pane, and passes them to {@code sender}. {@code onEncoded} runs
   * before the last chunk is sent.
   */
  void finish(
      Stage.Committing committing, int partitionCount, ResultSender sender, Runnable onEncoded) {
    Partitioning partitioning = interval.getWindow().getPartitioning(partitionCount);
    long expectedCount = stage.getRecordCount(target.group());
    var result =
        new ResultSender.Result(
            target,
            stage,
            work,
            isExpensive,
            getMaxInlineFinishBytes(),
            chunkBytes -> encodeChunk(committing, expectedCount, partitioning, chunkBytes),
            () -> {
              spill.releaseReservation();
              onEncoded.run();
            });
    prepareEnd(
        table ->
            spill.tryWriteRuns(
                store ->
                    committing.sortRuns(table, windowStartMillis, interval.endMillis(), store)),
        () -> sender.send(result));
  }

  /** Ends the merge in a contribution to each group of the next stage. */
  void forward(Stage.Forwarding forwarding, Consumer<List<Output>> callback) {
    long expectedCount = stage.getRecordCount(target.group());
    KeyGroups consumerGroups = stage.getConsumer().getKeyGroups();
    prepareEnd(
        table -> tryForwardRuns(forwarding, table, consumerGroups),
        () ->
            work.submit(
                getMaxInlineFinishBytes(),
                () -> encodeOutputs(forwarding, takeMerger(expectedCount), consumerGroups),
                outputs -> {
                  spill.releaseReservation();
                  callback.accept(outputs);
                }));
  }

  /** A join reads the keys of complete groups, and sorting the runs can need the joined rows. */
  private void prepareEnd(Predicate<WindowMerger> sortRuns, Runnable onReady) {
    if (joins.isFinished()) {
      sealTable(sortRuns, onReady);
      return;
    }
    Runnable onJoined =
        () -> {
          work.execute(() -> account.setMemoryBytes(getOrCreateMerger().getMemoryBytes()));
          sealTable(sortRuns, onReady);
        };
    sealTable(
        _ -> true,
        () -> {
          // The wait for a table's version must not hold up the ends of other merges.
          spill.releaseReservation();
          joins.loadRows(windowStartMillis, this::getKeyCount, onJoined);
        });
  }

  /** An ordinary merge ends inside the call, without a further step on its thread. */
  private void sealTable(Predicate<WindowMerger> sortRuns, Runnable onReady) {
    if (!mayHaveLargeGroup && account.tryPinUnspilled()) {
      onReady.run();
    } else {
      work.execute(this::getOrCreateMerger);
      spill.prepareEnd(sortRuns, onReady);
    }
  }

  private boolean tryForwardRuns(
      Stage.Forwarding forwarding, WindowMerger table, KeyGroups consumerGroups) {
    SpillFile file = outputFile == null ? spill.createFile() : outputFile;
    outputFile = file;
    outputBlocks =
        Stream.<List<SpillFile.Block>>generate(ArrayList::new)
            .limit(consumerGroups.count())
            .toList();
    return file.tryWrite(
        () ->
            forwarding.forwardRuns(
                table,
                windowStartMillis,
                interval.endMillis(),
                consumerGroups,
                (rows, group) -> outputBlocks.get(group).add(file.appendBlock(rows))));
  }

  private List<Output> encodeOutputs(
      Stage.Forwarding forwarding, WindowMerger table, KeyGroups consumerGroups) {
    List<ByteBuffer> rows =
        forwarding.forward(table, windowStartMillis, interval.endMillis(), consumerGroups);
    releaseState();
    return IntStream.range(0, rows.size())
        .mapToObj(group -> new Output(rows.get(group), findSpilledOutput(group)))
        .toList();
  }

  private Optional<SpilledRows> findSpilledOutput(int group) {
    return Optional.ofNullable(outputFile)
        .map(file -> new SpilledRows(context.incarnation(), file.getId(), outputBlocks.get(group)));
  }

  /** No group is larger than the rows that hold it, and only strings make it large. */
  private void recordRowSize(ByteBuffer rows) {
    if (!mayHaveLargeGroup && rows.remaining() > MergeSpill.MAX_SMALL_GROUP_BYTES) {
      mayHaveLargeGroup =
          definition.findView().stream()
              .flatMap(view -> view.listStoredExpressions().stream())
              .anyMatch(expression -> expression.type().kind() == TypeKind.STRING);
    }
  }

  private void cancelReads() {
    // The waiting ones are the latest. They go first, or a release would start them.
    List.copyOf(reads).reversed().forEach(MemoryBudget.Reservation::release);
    reads.clear();
  }

  private long getInlineBytes() {
    return account.getBytesUnlessNearSpill();
  }

  private void merge(ByteBuffer rows) {
    WindowMerger table = getOrCreateMerger();
    definition.addRows(table, rows);
    keyCount = table.getKeyCount();
    account.setMemoryBytes(table.getMemoryBytes());
  }

  private void releaseState() {
    keyCount = 0;
    spill.releaseState();
  }

  private WindowMerger getOrCreateMerger() {
    if (merger == null) {
      merger = definition.createTable();
      merger.setHelperThreads(helperThreads);
    }
    return merger;
  }

  private ResultChunk encodeChunk(
      Stage.Committing committing, long expectedCount, Partitioning partitioning, int chunkBytes) {
    if (resultEncoder == null) {
      WindowMerger table = takeMerger(expectedCount);
      resultEncoder =
          committing.finish(table, windowStartMillis, interval.endMillis(), partitioning);
      handOver(table, resultEncoder, chunkBytes);
    }
    ResultChunk chunk =
        encodedChunks.isEmpty()
            ? resultEncoder.encodeChunk(chunkBytes)
            : encodedChunks.removeFirst();
    if (chunk.isLast()) {
      resultEncoder = null;
      releaseState();
    }
    return chunk;
  }

  private void handOver(WindowMerger table, ResultEncoder encoder, int chunkBytes) {
    Consumer<WindowMerger> consumer = successor;
    if (consumer != null
        && !spill.hasRuns()
        && table.getMemoryBytes() <= context.memory().pool().getLimitBytes() / HANDOVER_DIVISOR) {
      do {
        encodedChunks.add(encoder.encodeChunk(chunkBytes));
      } while (!encodedChunks.getLast().isLast());
      context.mainLoop().execute(() -> consumer.accept(table));
    }
  }

  private WindowMerger takeMerger(long expectedCount) {
    WindowMerger table = getOrCreateMerger();
    if (interval.isRecordCountKnown()) {
      RecordCounts.check(target, table.getRecordCount(), expectedCount);
    }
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
