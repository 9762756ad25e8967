package dev.spillway.engine;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.OutputState;
import dev.spillway.engine.aggregate.SortedRuns;
import dev.spillway.engine.eventtime.EventTimes;
import dev.spillway.engine.plan.ExpensiveCalls;
import dev.spillway.engine.plan.Expression;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Lookup;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.TopK;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.result.RangeRowSource;
import dev.spillway.engine.result.RankedRuns;
import dev.spillway.engine.result.RowSource;
import dev.spillway.engine.result.ViewFinalizer;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Iterators;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the contributions to one output, window and key group, and produces its rows. A top-k has
 * two stages: a merger per key group calls {@link #selectCandidates}, and a separate merger
 * receives those through {@link #addCandidates}. No method fails on users' data. Not thread-safe.
 *
 * <p>The state can move to a {@link BlockStore} at any time, with {@link #spillState}. Such a
 * merger ends in these steps, each of which can be repeated if the store has thrown:
 *
 * <ol>
 *   <li>{@link #spillState} once more, and {@link #limitFanIn};
 *   <li>for the result of a top-k {@link #rankRuns}, and for candidates {@link #drainCandidates};
 *   <li>{@link #finish}, {@link #finishPane} or {@link #selectCandidates}, as without spilling.
 * </ol>
 */
public final class WindowMerger {
  /**
   * The limit of a row's text, and of its strings. A result is encoded in chunks, but each row is
   * in memory as a whole. The expressions that do not fit fail.
   */
  public static final int MAX_ROW_BYTES =
      (int) Math.min(512 << 20, (16 << 20) + Runtime.getRuntime().maxMemory() / 10);

  /**
   * A top-k with partition keys or ties can keep every group, each with an entry, a sort key and a
   * list of its own. Without them, its limit bounds the entries.
   */
  private static final long RANKING_BYTES_PER_GROUP = 200;

  /** The digest of candidates that differ in theirs. No set of dead letters matches it. */
  private static final long CONFLICT_DIGEST = -1;

  /** The groups whose keys are searched together. */
  public static final int LOOKUP_BATCH_SIZE = 1 << 15;

  private final int outputId;

  /** Null for {@link RowBlocks}. The first candidates replace it with their view. */
  private @Nullable ViewDefinition view;

  private OutputState state;

  /** The groups that {@link #spillState} has removed from {@link #state}. */
  private @Nullable SortedRuns runs;

  /** Replaces {@link #runs} for the result of a top-k. */
  private @Nullable RankedRuns rankedRuns;

  private final int maxRowBytes;
  private final JoinedRows joinedRows = new JoinedRows();
  private final EventTimes.Builder eventTimes = new EventTimes.Builder();
  private long recordCount;
  private long deadLetterCount;
  private long deadLetterDigest;
  private long omittedGroupCount;
  private boolean hasCandidates;
  private List<? extends Executor> helperThreads = List.of();

  /** {@code view} is empty for dead letters. */
  public WindowMerger(int outputId, Optional<ViewDefinition> view) {
    this(outputId, view, MAX_ROW_BYTES);
  }

  WindowMerger(int outputId, Optional<ViewDefinition> view, int maxRowBytes) {
    this.maxRowBytes = maxRowBytes;

    this.outputId = outputId;
    this.view = view.filter(definition -> !definition.isRowStream()).orElse(null);
    // A merge never splits its blocks, so either kind will do.
    state = this.view == null ? RowBlocks.forDeadLetters() : new GroupTable(this.view);
  }

  public WindowMerger(TablePlan plan, int outputId) {
    this(outputId, plan.views().stream().filter(other -> other.id() == outputId).findAny());
  }

  /** Returns whether an element of {@link Combiner#split} states any dead letter. */
  public static boolean hasDeadLetters(ByteBuffer encodedContribution) {
    return EncodedState.readFrom(new WireReader(encodedContribution)).deadLetterCount() > 0;
  }

  /** Adds an element of {@link Combiner#split} or a chunk of a pane, without retaining it. */
  public void add(ByteBuffer encodedContribution) {
    addState(readState(encodedContribution));
  }

  /**
   * As {@link #add}, for a segment, which another view with the same aggregate can have written.
   */
  public void addSegment(ByteBuffer chunk) {
    addState(EncodedState.readFrom(new WireReader(chunk)));
  }

  private void addState(EncodedState contribution) {
    if (hasCandidates) {
      throw new IllegalStateException("a merger takes contributions or candidates, not both");
    }
    state.merge(contribution.state());
    addCounts(contribution.recordCount(), contribution.deadLetterCount());
    deadLetterDigest += contribution.deadLetterDigest();
    eventTimes.addAll(contribution.eventTimes());
  }

  /** Moves the state out of memory. The sizes then count only what is added later. */
  public void spillState(BlockStore store) {
    if (view == null) {
      ((RowBlocks) state).spillBlocks(store);
    } else if (state.getKeyCount() > 0) {
      SortedRuns extended = runs == null ? new SortedRuns(view, store.blockBytes()) : runs;
      extended.addRun((GroupTable) state, store);
      runs = extended;
      state = new GroupTable(view);
      setHelperThreads(helperThreads);
    }
  }

  /** Merges spilled runs until reading all of them at once needs little memory. */
  public void limitFanIn(BlockStore store) {
    if (view == null) {
      ((RowBlocks) state).limitFanIn(store);
    } else if (runs != null) {
      runs.limitFanIn(store);
    }
  }

  /**
   * Returns, in batches, the keys of {@code lookup} whose rows the end of the merge needs in {@link
   * #getJoinedRows}. That must have those of the earlier lookups. All input must have been added,
   * and be wholly in memory or wholly spilled.
   */
  public Iterator<Set<String>> readLookupKeys(Lookup lookup, long windowStart, long windowEnd) {
    joinedRows.setColumnNames(Lookup.collectColumnNames(getView().listGroupExpressions()));
    var createFinalizer = getFinalizerFactory(windowStart, windowEnd);
    Iterator<SortedRuns.Range> ranges = readRanges(_ -> {});
    if (hasCandidates && runs == null && canRankBeforeJoins()) {
      GroupTable table = (GroupTable) state;
      int[] rankedGroups = createFinalizer.apply(table).listRankedGroups();
      ranges = List.of(new SortedRuns.Range(table, rankedGroups)).iterator();
    }
    return Iterators.flatten(
        ranges,
        range ->
            Iterators.transform(
                IntStream.iterate(
                        0,
                        start -> start < range.groups().length,
                        start -> start + LOOKUP_BATCH_SIZE)
                    .iterator(),
                start -> {
                  int end = Math.min(range.groups().length, start + LOOKUP_BATCH_SIZE);
                  Set<String> keys = new LinkedHashSet<>();
                  createFinalizer
                      .apply(range.table())
                      .listLookupKeys(
                          lookup, Arrays.copyOfRange(range.groups(), start, end), keys::add);
                  return keys;
                }));
  }

  /** Returns whether ranking the candidates twice is cheap, and selects the same groups. */
  private boolean canRankBeforeJoins() {
    List<Expression> selection = getView().listSelectionExpressions();
    return getView().topK().filter(TopK::isBoundedByLimit).isPresent()
        && selection.stream().noneMatch(Lookup::occursIn)
        && ExpensiveCalls.streamCalls(selection).findAny().isEmpty();
  }

  public JoinedRows getJoinedRows() {
    return joinedRows;
  }

  /** Returns all groups. Spilled ones are in key order, and {@code sort} may order the others. */
  private Iterator<SortedRuns.Range> readRanges(Consumer<SortedRuns.Range> sort) {
    if (runs != null) {
      return getRuns().readRanges();
    }
    GroupTable table = (GroupTable) state;
    SortedRuns.Range range = new SortedRuns.Range(table, table.listGroups());
    sort.accept(range);
    return List.of(range).iterator();
  }

  /** Sorts the spilled groups of a top-k into the order of its result. */
  public void rankRuns(long windowStart, long windowEnd, BlockStore store) {
    if (runs != null && getView().topK().isPresent()) {
      var createFinalizer = getFinalizerFactory(windowStart, windowEnd);
      rankedRuns = new RankedRuns(getView(), createFinalizer, getRuns(), omittedGroupCount, store);
      runs = null;
    }
  }

  /**
   * Passes the candidates among the spilled groups to {@code consumer}, as arguments of {@link
   * #addCandidates} with their result group, and removes those groups. Each key range yields its
   * own top-k, so the ranking receives more candidates than it would from a table in memory.
   */
  public void drainCandidates(
      long windowStart,
      long windowEnd,
      KeyGroups resultGroups,
      ObjIntConsumer<ByteBuffer> consumer) {
    if (runs == null) {
      return;
    }
    var createFinalizer = getFinalizerFactory(windowStart, windowEnd);
    for (var ranges = getRuns().readRanges(); ranges.hasNext(); ) {
      SortedRuns.Range range = ranges.next();
      List<ViewFinalizer.Candidates> candidatesByGroup =
          createFinalizer.apply(range.table()).selectCandidates(range.groups(), resultGroups);
      for (int group = 0; group < candidatesByGroup.size(); group++) {
        consumer.accept(encodeCandidates(candidatesByGroup.get(group)), group);
      }
    }
    runs = null;
  }

  /** Returns the groups of a view, of which none may be spilled. */
  public GroupTable getGroups() {
    checkNoRuns();
    return (GroupTable) state;
  }

  /** Returns an argument of {@link #add} with this merger's counts, and no groups. */
  public ByteBuffer encodeCounts() {
    ByteBuffer noGroups =
        new GroupTable(getView().withFinishedAggregates()).encodeGroups(new int[0]);
    return new EncodedState(outputId, recordCount, deadLetterCount, deadLetterDigest, 0, noGroups)
        .encode();
  }

  /** Returns an argument of {@link #add} with the encoded {@code groups}, and no counts. */
  public ByteBuffer encodeGroups(ByteBuffer groups) {
    return new EncodedState(outputId, 0, 0, 0, 0, groups).encode();
  }

  /** Adds the counts of a pane, which its chunks do not hold. */
  public void addCounts(long addedRecordCount, long addedDeadLetterCount) {
    recordCount += addedRecordCount;
    deadLetterCount += addedDeadLetterCount;
  }

  /** Adds the digest of a pane's dead letters, for a result that must agree with that pane. */
  public void addDeadLetterDigest(long addedDigest) {
    deadLetterDigest += addedDigest;
  }

  /** Returns how many of the window's records the added contributions or candidates cover. */
  public long getRecordCount() {
    return recordCount;
  }

  public long getKeyCount() {
    return state.getKeyCount();
  }

  /** Returns the memory of the state that is not spilled, and of what ranking it will allocate. */
  public long getMemoryBytes() {
    boolean canRankAllGroups =
        view != null && view.topK().filter(topK -> !topK.isBoundedByLimit()).isPresent();
    return state.getMemoryBytes()
        + joinedRows.getMemoryBytes()
        + (canRankAllGroups ? RANKING_BYTES_PER_GROUP * state.getKeyCount() : 0);
  }

  /** Returns at least the length of the strings of any one group that is not spilled. */
  public long getMaxGroupBytes() {
    return state instanceof GroupTable table ? table.getMaxGroupBytes() : 0;
  }

  /** Returns this key group's best groups for each result group, with their complete aggregates. */
  public List<ByteBuffer> selectCandidates(
      long windowStart, long windowEnd, KeyGroups resultGroups) {
    checkNoRuns();
    GroupTable table = (GroupTable) state;
    return getFinalizerFactory(windowStart, windowEnd)
        .apply(table)
        .selectCandidates(table.listGroups(), resultGroups)
        .stream()
        .map(this::encodeCandidates)
        .toList();
  }

  private ByteBuffer encodeCandidates(ViewFinalizer.Candidates candidates) {
    return new EncodedState(
            outputId,
            recordCount,
            deadLetterCount,
            deadLetterDigest,
            candidates.unlistedOmissionCount(),
            candidates.groups())
        .encode();
  }

  /**
   * Adds one key group's candidates. Each states the whole window's counts, which are not summed.
   */
  public void addCandidates(ByteBuffer encodedCandidates) {
    EncodedState candidates = readState(encodedCandidates);
    long expectedCount = hasCandidates ? candidates.recordCount() : 0;
    if (recordCount != expectedCount) {
      throw new IllegalStateException(
          "candidates cover %d records, but the merger already covers %d"
              .formatted(candidates.recordCount(), recordCount));
    }
    if (getView().hasFinishedCandidates()) {
      view = getView().getCandidateView();
      state = new GroupTable(view);
    }
    state.merge(candidates.state());
    boolean isConflict = hasCandidates && deadLetterDigest != candidates.deadLetterDigest();
    deadLetterDigest = isConflict ? CONFLICT_DIGEST : candidates.deadLetterDigest();
    hasCandidates = true;
    recordCount = candidates.recordCount();
    deadLetterCount = candidates.deadLetterCount();
    omittedGroupCount += candidates.omittedGroupCount();
  }

  /** Lets {@code threads} share large sets and the encoding of many rows, if they are idle. */
  public void setHelperThreads(List<? extends Executor> threads) {
    helperThreads = threads;
    if (state instanceof GroupTable table) {
      table.setHelperThreads(threads);
    }
  }

  /** Ends the merge. The rows are the same however the records were split and merged. */
  public ResultEncoder finish(long windowStart, long windowEnd) {
    return finish(windowStart, windowEnd, Partitioning.NONE);
  }

  public ResultEncoder finish(long windowStart, long windowEnd, Partitioning partitioning) {
    return createEncoder(
        ResultEncoder.createBatchContent(
            openRows(windowStart, windowEnd, partitioning), windowEnd - 1));
  }

  /** Ends the merge of a pane, whose groups stay unfinalized. */
  public ResultEncoder finishPane() {
    GroupTable table = (GroupTable) state;
    return createEncoder(
        runs == null
            ? new PaneEncoder(outputId, table, table.listGroups())
            : PaneEncoder.encodeRanges(outputId, getRuns().readRanges()));
  }

  /** Ends the merge of changes of a keyed table, as the content of {@link RowChunk}s. */
  public ResultEncoder finishChanges(boolean keepsDeletions) {
    Iterator<SortedRuns.Range> ranges =
        readRanges(range -> range.table().sortGroups(range.groups()));
    return createEncoder(RowChunk.encodeRanges(outputId, ranges, keepsDeletions));
  }

  /** Ends the merge of a collector, as the content of {@link StepBlocks}. */
  public ResultEncoder finishSteps() {
    return createEncoder(StepBlocks.encodeRanges(readRanges(_ -> {})));
  }

  /** Returns the runs, which must hold all groups. */
  private SortedRuns getRuns() {
    if (state.getKeyCount() > 0) {
      throw new IllegalStateException("output " + outputId + " is only partly spilled");
    }
    return Objects.requireNonNull(runs);
  }

  private void checkNoRuns() {
    if (runs != null) {
      throw new IllegalStateException("the spilled groups of output " + outputId + " are unranked");
    }
  }

  private ViewDefinition getView() {
    return Objects.requireNonNull(view, "blocks of rows have no groups");
  }

  private Function<GroupTable, ViewFinalizer> getFinalizerFactory(
      long windowStart, long windowEnd) {
    ViewDefinition definition = getView();
    if (runs == null && !hasCandidates) {
      ((GroupTable) state).linkPartners();
    }
    return table ->
        new ViewFinalizer(definition, table, windowStart, windowEnd, maxRowBytes, joinedRows);
  }

  private ResultEncoder createEncoder(ResultEncoder.Content content) {
    return new ResultEncoder(
        content, recordCount, deadLetterCount, deadLetterDigest, eventTimes.build());
  }

  private RowSource openRows(long windowStart, long windowEnd, Partitioning partitioning) {
    if (view == null) {
      return ((RowBlocks) state).openRows();
    }
    if (rankedRuns != null) {
      return rankedRuns.openRows(partitioning);
    }
    var createFinalizer = getFinalizerFactory(windowStart, windowEnd);
    if (runs != null && view.topK().isEmpty()) {
      return RangeRowSource.openKeyedRows(view, createFinalizer, getRuns(), partitioning);
    }
    checkNoRuns();
    return state.getKeyCount() == 0
        ? _ -> true
        : createFinalizer
            .apply((GroupTable) state)
            .openRows(omittedGroupCount, partitioning, helperThreads);
  }

  private EncodedState readState(ByteBuffer encoded) {
    EncodedState contribution = EncodedState.readFrom(new WireReader(encoded));
    if (contribution.outputId() != outputId) {
      throw new FormatException(
          "contribution is for output " + contribution.outputId() + ", expected " + outputId);
    }
    return contribution;
  }
}
