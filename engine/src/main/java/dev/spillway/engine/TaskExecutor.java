package dev.spillway.engine;

import dev.spillway.engine.aggregate.GroupTables;
import dev.spillway.engine.aggregate.RecordAggregator;
import dev.spillway.engine.aggregate.UnnestAggregator;
import dev.spillway.engine.aggregate.ViewAggregator;
import dev.spillway.engine.batch.BatchRange;
import dev.spillway.engine.batch.RecordBatchReader;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.expression.EvaluationProgress;
import dev.spillway.engine.expression.ExpressionCompiler;
import dev.spillway.engine.expression.JoinedTables;
import dev.spillway.engine.json.ChangeDecoder;
import dev.spillway.engine.json.JsonDecoder;
import dev.spillway.engine.mirror.MirrorSource;
import dev.spillway.engine.plan.Collector;
import dev.spillway.engine.plan.Column;
import dev.spillway.engine.plan.EarlierColumns;
import dev.spillway.engine.plan.EpochUnit;
import dev.spillway.engine.plan.LengthBound;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.PlanSize;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.UdfLoader;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import dev.spillway.engine.vector.RowFailures;
import dev.spillway.engine.vector.Selection;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes everything before the cut for all views of a table, with one scan: decompression, JSON,
 * expressions and partial aggregation. Invalid input becomes dead letters, never an exception.
 *
 * <p>Records of several Kafka batches are decoded into one set of vectors, which stays in the CPU
 * cache with the text that it points to. Tasks share buffers but no results. Not thread-safe.
 */
public final class TaskExecutor {
  private static final int VECTOR_CAPACITY = 512;

  /** A plan with many expressions has shorter vectors, which together hold this many values. */
  private static final int MAX_VECTOR_VALUE_COUNT = 2 << 20;

  private static final int BYTES_PER_VECTOR_VALUE = 24;
  private static final int BYTES_PER_EVALUATOR = 300;
  private static final int MAX_PENDING_TEXT_BYTES = 256 << 10;
  private static final int MAX_IDLE_ARENA_BYTES = 4 << 20;
  private static final int MAX_CACHE_BYTES = 32 << 20;
  private static final int MAX_COMPUTED_BYTES = 8 << 20;
  private static final int MAX_VECTOR_TEXT_BYTES = 1 << 20;
  private static final int MAX_SHARED_STRING_BYTES = 32 << 20;

  private final TablePlan plan;
  private final ByteArena arena = new ByteArena(64 << 10);
  private final RecordBatchReader reader = new RecordBatchReader(arena);
  private final RecordOrigins origins;

  /** Decodes the records of a keyed table, in place of the {@link #columnReaders}. */
  private final @Nullable ChangeDecoder changes;

  /** The first one has all columns, and the others the {@link TablePlan#earlierColumns}. */
  private final ColumnReader[] columnReaders;

  private final ColumnReader[] columnReaderByView;
  private final RecordAggregator[] views;
  private final @Nullable RowStreamEncoder[] rowEncoders;

  /** By view index. Only a collector has one. */
  private final @Nullable StepAssigner[] assigners;

  /** It is null without a WATERMARK. */
  private final @Nullable EventTimeBound timeBound;

  private final int literalBytes;
  private final long vectorCount;
  private final int vectorCapacity;
  private final JoinedTables joinedTables;

  /** The rows of a vector, unless joined rows are long. */
  private final int rowLimit;

  /** The bytes that a record's expressions compute for each byte of its joined rows. */
  private final double joinedByteFactor;

  private final boolean callsUdf;

  /** If so, its table has no dead letters of its own, and its one view reports them. */
  private final boolean readsInnerViews;

  // The origin of each decoded row, for its dead letters.
  private final int[] rangeIndexByRow = new int[VECTOR_CAPACITY];
  private final int[] recordIndexByRow = new int[VECTOR_CAPACITY];
  private final long[] textByRow = new long[VECTOR_CAPACITY];
  private int rowCount;
  private int maxRowCount;
  private int vectorTextBytes;
  private LongSupplier cpuNanos = () -> 0;
  private long rereadNanos;
  private List<Integer> oversizedViewIds = List.of();

  /** The {@link BatchRange#poisonReasons} that all decoded rows share. */
  private Map<Integer, String> poisonReasons = Map.of();

  /** Throws {@link IllegalStateException} if {@code udfs} lacks a function that a view calls. */
  public TaskExecutor(TablePlan plan, ClassLoader udfs) {
    this(plan, _ -> udfs, null);
  }

  /**
   * With a {@code compilerThread}, and unless a UDF dominates the cost, generates code for the
   * input's JSON shape. Compiling that takes as much CPU time as it saves in about 6 million
   * records.
   */
  public TaskExecutor(TablePlan plan, UdfLoader udfs, @Nullable Executor compilerThread) {
    this.plan = plan;
    callsUdf = plan.callsUdf();
    readsInnerViews = !plan.views().isEmpty() && plan.views().getFirst().isDerived();
    vectorCount = countVectors(plan);
    vectorCapacity = Math.clamp(MAX_VECTOR_VALUE_COUNT / vectorCount, 1, VECTOR_CAPACITY);
    origins = new RecordOrigins(arena, vectorCapacity);
    changes =
        plan.table().isKeyed() ? new ChangeDecoder(plan.table(), arena, plan.featureLevel()) : null;
    if (changes != null) {
      reader.enableKeys();
    }
    Map<Integer, ColumnReader> readerByColumnCount =
        createColumnReaders(udfs, callsUdf ? null : compilerThread);
    columnReaders = readerByColumnCount.values().toArray(new ColumnReader[0]);
    columnReaderByView = new ColumnReader[plan.views().size()];
    double rowBytes = 1 + sumComputedBytes(plan, 0);
    // The last record of a vector can be two changes.
    int usableCapacity = changes == null ? vectorCapacity : vectorCapacity - 1;
    rowLimit = (int) Math.clamp(MAX_COMPUTED_BYTES / rowBytes, 1, usableCapacity);
    views = new RecordAggregator[plan.views().size()];
    rowEncoders = new RowStreamEncoder[views.length];
    assigners = new StepAssigner[views.length];
    timeBound =
        plan.table().watermark().isEmpty()
            ? null
            : new EventTimeBound(plan.table(), columnReaders[0].compiler);
    for (int index = 0; index < views.length; index++) {
      ViewDefinition view = plan.views().get(index);
      columnReaderByView[index] =
          Objects.requireNonNull(readerByColumnCount.get(plan.getColumnCount(view)));
      ExpressionCompiler compiler = columnReaderByView[index].compiler;
      rowEncoders[index] = view.isRowStream() ? new RowStreamEncoder(view) : null;
      if (Collector.isCollector(view)) {
        assigners[index] = new StepAssigner(plan.table(), view, compiler, vectorCapacity);
      }
      views[index] =
          view.unnest().isPresent()
              ? new UnnestAggregator(view, compiler, textByRow.length, rowLimit, rowEncoders[index])
              : new ViewAggregator(view, compiler, vectorCapacity, rowEncoders[index]);
    }
    literalBytes = arena.getSize();
    joinedTables = columnReaders[0].compiler.getJoinedTables();
    joinedByteFactor = joinedTables.isEmpty() ? 0 : 2 + sumComputedBytes(plan, 1) - rowBytes;
  }

  private static double sumComputedBytes(TablePlan plan, int inputBytes) {
    double byteCount = 0;
    for (ViewDefinition view : plan.views()) {
      byteCount += LengthBound.sumComputedBytes(view.listRecordExpressions(), inputBytes, false);
    }
    return byteCount;
  }

  private Map<Integer, ColumnReader> createColumnReaders(
      UdfLoader udfs, @Nullable Executor compilerThread) {
    List<Column> columns = plan.table().columns();
    EpochUnit epochUnit = plan.table().epochUnit();
    ColumnReader first =
        new ColumnReader(
            columns,
            epochUnit,
            createDecoder(compilerThread),
            origins,
            inputs ->
                new ExpressionCompiler(
                    arena, vectorCapacity, MAX_CACHE_BYTES, epochUnit, udfs, inputs));
    Map<Integer, ColumnReader> readers = new LinkedHashMap<>(Map.of(columns.size(), first));
    for (EarlierColumns earlier : plan.earlierColumns()) {
      readers.put(
          earlier.columnCount(),
          new ColumnReader(
              columns.subList(0, earlier.columnCount()),
              epochUnit,
              createDecoder(compilerThread),
              origins,
              inputs -> first.compiler.createSibling(vectorCapacity, inputs, null)));
    }
    return readers;
  }

  private JsonDecoder createDecoder(@Nullable Executor compilerThread) {
    JsonDecoder decoder = new JsonDecoder(arena, compilerThread);
    decoder.setFeatureLevel(plan.featureLevel());
    return decoder;
  }

  private static long countVectors(TablePlan plan) {
    long count = 1;
    for (ViewDefinition view : plan.views()) {
      count += PlanSize.countVectors(view.listRecordExpressions());
    }
    return count;
  }

  /** Estimates the memory that this executor holds between tasks, without its plan. */
  public long estimateIdleBytes() {
    return vectorCount * vectorCapacity * BYTES_PER_VECTOR_VALUE
        + (vectorCount + (long) columnReaders.length * plan.table().columns().size())
            * BYTES_PER_EVALUATOR
        + columnReaders[0].compiler.estimatePatternBytes()
        + arena.getArray().length;
  }

  /** Returns the partial of {@code ranges}, for {@link Combiner#add}. */
  public ByteBuffer execute(List<BatchRange> ranges) {
    return tryExecute(ranges, TaskLimits.NONE);
  }

  public boolean callsUdf() {
    return callsUdf;
  }

  /** Returns the progress of the running task. An aborted task returns an empty buffer. */
  public EvaluationProgress getProgress() {
    return columnReaders[0].compiler.getProgress();
  }

  /** Sets the clock of {@link #getRereadNanos}. */
  public void setCpuClock(LongSupplier cpuNanos) {
    this.cpuNanos = cpuNanos;
  }

  /** Returns how long the last task decompressed batches that other tasks decompress too. */
  public long getRereadNanos() {
    return rereadNanos;
  }

  /** Returns the views with the most state, if the last task was too large. */
  public List<Integer> getOversizedViewIds() {
    return oversizedViewIds;
  }

  /**
   * Lets the next task, whose input is {@code ranges}, join the tables of {@code source}. Returns
   * false if that lacks a version. A task without this call finds the joined tables empty.
   */
  public boolean tryOpenJoinedTables(MirrorSource source, List<BatchRange> ranges) {
    if (joinedTables.isEmpty() || ranges.isEmpty()) {
      return true;
    }
    long versionMillis = Lookup.getRecordVersionMillis(ranges.getFirst().arrivalMillis());
    for (BatchRange range : ranges) {
      if (Lookup.getRecordVersionMillis(range.arrivalMillis()) != versionMillis) {
        throw new IllegalArgumentException("the ranges of a task arrived in different seconds");
      }
    }
    return joinedTables.tryOpenVersions(source, versionMillis);
  }

  /** As {@link #execute}, but returns an empty buffer if the output exceeds {@code limits}. */
  public ByteBuffer tryExecute(List<BatchRange> ranges, TaskLimits limits) {
    double joinedBytes = 1 + joinedByteFactor * (double) joinedTables.getMaxRowBytes();
    maxRowCount = (int) Math.clamp(MAX_COMPUTED_BYTES / joinedBytes, 1, rowLimit);
    try {
      return computePartial(ranges, limits);
    } finally {
      joinedTables.closeVersions();
    }
  }

  private ByteBuffer computePartial(List<BatchRange> ranges, TaskLimits limits) {
    TaskOutput output = new TaskOutput(plan, limits, rowEncoders);
    resetRowEncoders(ranges);
    getProgress().reset();
    long recordCount = 0;
    rowCount = 0;
    arena.setSize(literalBytes);
    rereadNanos = 0;
    oversizedViewIds = List.of();
    if (timeBound != null) {
      timeBound.startTask();
    }
    for (StepAssigner assigner : assigners) {
      if (assigner != null) {
        assigner.startTask(ranges.isEmpty() ? 0 : ranges.getFirst().watermarkMillis());
      }
    }
    for (int end = 0; end < ranges.size() && !isDiscarded(output); ) {
      int start = end;
      do {
        recordCount += ranges.get(end++).recordCount();
      } while (end < ranges.size() && ranges.get(end).isContinuationOf(ranges.get(end - 1)));
      decodeBatch(ranges, start, end, output);
      if (arena.getSize() - literalBytes > MAX_PENDING_TEXT_BYTES) {
        aggregateRows(ranges, output, literalBytes);
      }
    }
    aggregateRows(ranges, output, literalBytes);
    arena.shrink(literalBytes + MAX_IDLE_ARENA_BYTES);
    ByteBuffer partial =
        isDiscarded(output)
            ? ByteBuffer.allocate(0)
            : output.encodePartial(
                recordCount,
                finishSteps(recordCount),
                timeBound == null ? EventTimes.NONE : timeBound.finishTask());
    if (!partial.hasRemaining() && !getProgress().isAborted()) {
      oversizedViewIds = output.listLargestViewIds(poisonReasons.keySet());
    }
    resetRowEncoders(List.of());
    return partial;
  }

  private void resetRowEncoders(List<BatchRange> ranges) {
    for (RowStreamEncoder encoder : rowEncoders) {
      if (encoder != null) {
        encoder.reset(ranges);
      }
    }
  }

  private EventTimes[] finishSteps(long recordCount) {
    EventTimes[] eventTimesByView = new EventTimes[assigners.length];
    for (int index = 0; index < assigners.length; index++) {
      StepAssigner assigner = assigners[index];
      eventTimesByView[index] =
          assigner == null ? EventTimes.NONE : assigner.finishTask(recordCount);
    }
    return eventTimesByView;
  }

  private boolean isDiscarded(TaskOutput output) {
    return output.isOversized() || getProgress().isAborted();
  }

  /** Decodes the ranges from {@code start} to below {@code end}, which continue one another. */
  private void decodeBatch(List<BatchRange> ranges, int start, int end, TaskOutput output) {
    BatchRange first = ranges.get(start);
    BatchRange last = ranges.get(end - 1);
    int recordCount = last.firstRecord() + last.recordCount() - first.firstRecord();
    boolean isWhole = recordCount == first.declaredCount();
    long startNanos = isWhole ? 0 : cpuNanos.getAsLong();
    try {
      reader.read(first.batch(), first.declaredCount(), first.firstRecord(), recordCount);
    } catch (DataException e) {
      ranges.subList(start, end).forEach(range -> rejectBatch(range, e.getReason(), output));
      return;
    } finally {
      rereadNanos += isWhole ? 0 : cpuNanos.getAsLong() - startNanos;
    }
    int batchEnd = arena.getSize();
    for (int rangeIndex = start; rangeIndex < end && !isDiscarded(output); rangeIndex++) {
      BatchRange range = ranges.get(rangeIndex);
      Map<Integer, String> reasons = Objects.requireNonNullElse(range.poisonReasons(), Map.of());
      if (rowCount > 0 && !reasons.equals(poisonReasons)) {
        aggregateRows(ranges, output, batchEnd);
      }
      poisonReasons = reasons;
      decodeRange(ranges, rangeIndex, range.firstRecord() - first.firstRecord(), batchEnd, output);
    }
  }

  private void rejectBatch(BatchRange range, String reason, TaskOutput output) {
    if (!readsInnerViews) {
      output.rejectBatch(range, reason);
      return;
    }
    for (int index = 0; index < range.recordCount(); index++) {
      output.rejectRecord(range, range.firstRecord() + index, 0, reason, null);
    }
  }

  /**
   * The range starts at the reader's value {@code firstValue}. Its batch ends at {@code batchEnd}.
   */
  private void decodeRange(
      List<BatchRange> ranges, int rangeIndex, int firstValue, int batchEnd, TaskOutput output) {
    BatchRange range = ranges.get(rangeIndex);
    String tablePoisonReason = poisonReasons.get(-plan.table().id());
    boolean isReportedByViews =
        readsInnerViews
            || tablePoisonReason != null
            || poisonReasons.containsKey(BatchRange.FINAL_TABLE_DEAD_LETTERS);
    int rulesVersion = isReportedByViews ? 0 : range.getEarlierRulesVersion();
    for (int index = 0; index < range.recordCount(); index++) {
      long text = reader.getValue(firstValue + index);
      String earlierReason = rulesVersion == 0 ? null : findEarlierReason(text, rulesVersion);
      String presentReason = tablePoisonReason;
      if (presentReason == null) {
        presentReason =
            changes == null ? decodeRecord(text) : decodeChange(changes, firstValue + index);
      }
      String reason = presentReason == null ? earlierReason : presentReason;
      int recordIndex = range.firstRecord() + index;
      if (reason != null && (isReportedByViews || (rulesVersion > 0 && earlierReason == null))) {
        // Other scans and copies may precede the mark, and only a view's dead letters have a
        // digest.
        for (int viewIndex = 0; viewIndex < views.length; viewIndex++) {
          output.rejectRecord(range, recordIndex, viewIndex, reason, getPayload(text));
        }
      } else if (reason != null) {
        output.rejectRecord(range, recordIndex, TaskOutput.ALL_VIEWS, reason, getPayload(text));
      } else {
        addRow(range, rangeIndex, recordIndex, text);
        // A marked record must become one dead letter, so it gets only one row.
        if (changes != null
            && changes.getFormerKey() != ChangeDecoder.NO_KEY
            && !poisonReasons.containsKey(plan.table().id())) {
          origins.setChange(rowCount, changes.getFormerKey(), ChangeDecoder.NO_ROW);
          addRow(range, rangeIndex, recordIndex, text);
        }
      }
      vectorTextBytes += ByteArena.getLength(text);
      if (rowCount + output.getPendingDeadLetterCount() >= maxRowCount
          || vectorTextBytes > MAX_VECTOR_TEXT_BYTES) {
        aggregateRows(ranges, output, batchEnd);
        if (isDiscarded(output)) {
          return;
        }
      }
    }
  }

  private void addRow(BatchRange range, int rangeIndex, int recordIndex, long text) {
    origins.setRow(rowCount, range, recordIndex);
    rangeIndexByRow[rowCount] = rangeIndex;
    recordIndexByRow[rowCount] = recordIndex;
    textByRow[rowCount++] = text;
  }

  /** As {@link #decodeRecord}, for the reader's record {@code valueIndex} of a keyed table. */
  private @Nullable String decodeChange(ChangeDecoder decoder, int valueIndex) {
    try {
      decoder.decode(reader.getKey(valueIndex), reader.getValue(valueIndex), !reader.hasLines());
      origins.setChange(rowCount, decoder.getKey(), decoder.getRow());
      return null;
    } catch (DataException e) {
      return e.getReason();
    }
  }

  /**
   * Returns null, or why the release with {@code entryVersion} rejected the record for all views.
   */
  private @Nullable String findEarlierReason(long text, int entryVersion) {
    return text == RecordBatchReader.NULL_VALUE
        ? decodeRecord(text)
        : columnReaders[0].earlierRules.findReason(text, rowCount, entryVersion);
  }

  /** Decodes into the next row. Returns null, or the reason why the record is invalid. */
  private @Nullable String decodeRecord(long text) {
    if (text == RecordBatchReader.NULL_VALUE) {
      return "record value is null";
    }
    boolean isValid = false;
    for (ColumnReader columnReader : columnReaders) {
      isValid |= columnReader.decodeRecord(text, rowCount);
    }
    return isValid ? null : columnReaders[0].getReason(rowCount);
  }

  /** Runs every view over the decoded rows, then truncates the arena to {@code retainedBytes}. */
  private void aggregateRows(List<BatchRange> ranges, TaskOutput output, int retainedBytes) {
    for (ColumnReader columnReader : columnReaders) {
      columnReader.startBatch(rowCount);
    }
    getProgress().setPoisonReasons(poisonReasons);
    int decodedBytes = arena.getSize();
    if (timeBound != null) {
      timeBound.addRows(columnReaders[0].rows, ranges, rangeIndexByRow);
    }
    for (int viewIndex = 0;
        viewIndex < views.length && rowCount > 0 && !output.isOversized();
        viewIndex++) {
      // Whether a view has enough memory must not depend on the views before it.
      if (arena.getSize() - decodedBytes > MAX_SHARED_STRING_BYTES) {
        for (ColumnReader columnReader : columnReaders) {
          columnReader.compiler.releaseStrings(decodedBytes);
        }
      }
      aggregateView(ranges, output, viewIndex);
      output.updateTableBytes(viewIndex);
    }
    getProgress().startView(EvaluationProgress.NO_VIEW);
    output.finishVector();
    getProgress().addSteps(callsUdf ? 0 : rowCount);
    vectorTextBytes = 0;
    rowCount = 0;
    arena.setSize(retainedBytes);
  }

  private void aggregateView(List<BatchRange> ranges, TaskOutput output, int viewIndex) {
    int viewId = plan.views().get(viewIndex).id();
    String poisonReason = poisonReasons.isEmpty() ? null : poisonReasons.get(viewId);
    if (poisonReason != null) {
      for (int row = 0; row < rowCount; row++) {
        rejectRow(ranges, output, row, viewIndex, poisonReason);
      }
      addKeysForUnmarkedView(output.getTables(), viewIndex);
      return;
    }
    getProgress().startView(viewId);
    ColumnReader columnReader = columnReaderByView[viewIndex];
    Selection rows = columnReader.rows;
    StepAssigner assigner = assigners[viewIndex];
    Selection selected =
        assigner == null ? rows : assigner.selectRows(rows, ranges, rangeIndexByRow);
    RowFailures failures = views[viewIndex].aggregate(selected, output.getTables(), viewIndex);
    failures = assigner == null ? failures : assigner.countRows(failures);
    for (int row = 0; row < rowCount && (!failures.isEmpty() || rows.count < rowCount); row++) {
      String invalidReason = columnReader.getReason(row);
      String reason = invalidReason == null ? failures.getReason(row) : invalidReason;
      if (reason != null) {
        rejectRow(ranges, output, row, viewIndex, reason);
      }
    }
  }

  /** Evaluates the keys of a marked view, as the work of an unmarked one that shares them. */
  private void addKeysForUnmarkedView(GroupTables tables, int viewIndex) {
    for (int otherIndex = 0; otherIndex < views.length; otherIndex++) {
      int otherId = plan.views().get(otherIndex).id();
      if (tables.sharesKeys(viewIndex, otherIndex)
          && !poisonReasons.containsKey(otherId)
          && views[viewIndex] instanceof ViewAggregator view) {
        getProgress().startView(otherId);
        view.addEmptyGroups(columnReaderByView[viewIndex].rows, tables, viewIndex);
        return;
      }
    }
  }

  private void rejectRow(
      List<BatchRange> ranges, TaskOutput output, int row, int viewIndex, String reason) {
    BatchRange range = ranges.get(rangeIndexByRow[row]);
    output.rejectRecord(
        range, recordIndexByRow[row], viewIndex, reason, getPayload(textByRow[row]));
  }

  private @Nullable ByteBuffer getPayload(long text) {
    return text == RecordBatchReader.NULL_VALUE
        ? null
        : ByteBuffer.wrap(arena.getArray(), ByteArena.getOffset(text), ByteArena.getLength(text));
  }
}
