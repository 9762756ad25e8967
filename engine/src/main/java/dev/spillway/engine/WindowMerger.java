package dev.spillway.engine;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.OutputState;
import dev.spillway.engine.aggregate.SortedRuns;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.Partitioning;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.result.RowBound;
import dev.spillway.engine.result.RowSource;
import dev.spillway.engine.result.ViewFinalizer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges the contributions to one output, window and key group, and produces its rows. A top-k has
 * two stages: a merger per key group calls {@link #selectCandidates}, and a separate merger
 * receives those through {@link #addCandidates}. No method fails on users' data. Not thread-safe.
 */
public final class WindowMerger {

  /** The digest of candidates that differ in theirs. No set of dead letters matches it. */
  private static final long CONFLICT_DIGEST = -1;

  private final int outputId;

  /** Null for the dead letters. */
  private final @Nullable ViewDefinition view;

  private OutputState state;

  /** The groups that {@link #spillGroups} has removed from {@link #state}. */
  private @Nullable SortedRuns runs;

  private final ResultBound resultBound;
  private final int maxRowBytes;
  private long recordCount;
  private long deadLetterCount;
  private long deadLetterDigest;
  private long omittedGroupCount;
  private boolean hasCandidates;

  /** {@code view} is empty for dead letters. */
  public WindowMerger(int outputId, Optional<ViewDefinition> view) {
    this(outputId, view, RowBound.MAX_BYTES);
  }

  WindowMerger(int outputId, Optional<ViewDefinition> view, int maxRowBytes) {
    this.maxRowBytes = maxRowBytes;
    this.outputId = outputId;
    this.view = view.orElse(null);
    state = this.view == null ? new DeadLetterBlocks() : new GroupTable(this.view);
    resultBound = view.map(ResultBound::of).orElse(ResultBound.NONE);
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
    EncodedState contribution = readState(encodedContribution);
    if (hasCandidates) {
      throw new IllegalStateException("a merger takes contributions or candidates, not both");
    }
    state.merge(contribution.state());
    addCounts(contribution.recordCount(), contribution.deadLetterCount());
    deadLetterDigest += contribution.deadLetterDigest();
  }

  /**
   * Moves the groups of a view's contributions out of memory. The sizes then count only later ones.
   *
   * @param store returns the reader of a block of about {@code blockBytes}. If it throws, nothing
   *     changes
   */
  public void spillGroups(int blockBytes, Function<ByteBuffer, Supplier<ByteBuffer>> store) {
    if (view == null || hasCandidates) {
      throw new IllegalStateException("output " + outputId + " has dead letters or candidates");
    }
    if (state.getKeyCount() > 0) {
      SortedRuns extended = runs == null ? new SortedRuns(view, blockBytes) : runs;
      extended.addStoredRun((GroupTable) state, store);
      runs = extended;
      state = new GroupTable(view);
    }
  }

  /** Adds the counts of a pane, which its chunks do not hold. */
  public void addCounts(long addedRecordCount, long addedDeadLetterCount) {
    recordCount += addedRecordCount;
    deadLetterCount += addedDeadLetterCount;
  }

  /** Returns how many of the window's records the added contributions or candidates cover. */
  public long getRecordCount() {
    return recordCount;
  }

  public long getKeyCount() {
    return state.getKeyCount();
  }

  /** Returns the size of the state so far, with its {@link ResultBound}. */
  public StateSize computeSize(int keyGroupCount) {
    return resultBound.computeSize(state, keyGroupCount);
  }

  /** Returns this key group's best groups for each result group, with their complete aggregates. */
  public List<ByteBuffer> selectCandidates(
      long windowStart, long windowEnd, KeyGroups resultGroups) {
    if (view == null) {
      throw new IllegalStateException("the dead letters have no top-k");
    }
    Function<GroupTable, ViewFinalizer> createFinalizer =
        getFinalizerFactory(windowStart, windowEnd);
    List<ViewFinalizer.Candidates> candidatesByGroup =
        runs == null
            ? createFinalizer.apply((GroupTable) state).selectCandidates(resultGroups)
            : takeRuns().selectCandidates(createFinalizer, resultGroups);
    return candidatesByGroup.stream()
        .map(
            candidates ->
                new EncodedState(
                        outputId,
                        recordCount,
                        deadLetterCount,
                        deadLetterDigest,
                        candidates.unlistedOmissionCount(),
                        candidates.groups())
                    .encode())
        .toList();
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
    state.merge(candidates.state());
    boolean isConflict = hasCandidates && deadLetterDigest != candidates.deadLetterDigest();
    deadLetterDigest = isConflict ? CONFLICT_DIGEST : candidates.deadLetterDigest();
    hasCandidates = true;
    recordCount = candidates.recordCount();
    deadLetterCount = candidates.deadLetterCount();
    omittedGroupCount += candidates.omittedGroupCount();
  }

  /** Ends the merge. The rows are the same however the records were split and merged. */
  public ResultEncoder finish(long windowStart, long windowEnd) {
    return finish(windowStart, windowEnd, Partitioning.NONE);
  }

  public ResultEncoder finish(long windowStart, long windowEnd, Partitioning partitioning) {
    if (runs != null) {
      var createFinalizer = getFinalizerFactory(windowStart, windowEnd);
      if (Objects.requireNonNull(view).topK().isEmpty()) {
        return createEncoder(takeRuns().encodeRows(createFinalizer, partitioning, windowEnd - 1));
      }
      var candidates = takeRuns().selectCandidates(createFinalizer, KeyGroups.SINGLE).getFirst();
      state.merge(candidates.groups());
      omittedGroupCount += candidates.unlistedOmissionCount();
    }
    return createEncoder(
        ResultEncoder.createBatchContent(
            openRows(windowStart, windowEnd, partitioning), windowEnd - 1));
  }

  /** Ends the merge of a pane, whose groups stay unfinalized. */
  public ResultEncoder finishPane() {
    return createEncoder(
        runs == null
            ? new PaneEncoder(outputId, (GroupTable) state)
            : takeRuns().encodePane(outputId));
  }

  /** Returns all groups, and leaves this merger with none. */
  private RangeFinalizer takeRuns() {
    SortedRuns allRuns = Objects.requireNonNull(runs);
    allRuns.addRetainedRun((GroupTable) state);
    runs = null;
    state = new GroupTable(Objects.requireNonNull(view));
    return new RangeFinalizer(view, allRuns);
  }

  private Function<GroupTable, ViewFinalizer> getFinalizerFactory(
      long windowStart, long windowEnd) {
    ViewDefinition definition = Objects.requireNonNull(view);
    return table -> new ViewFinalizer(definition, table, windowStart, windowEnd, maxRowBytes);
  }

  private ResultEncoder createEncoder(ResultEncoder.Content content) {
    return new ResultEncoder(content, recordCount, deadLetterCount, deadLetterDigest);
  }

  private RowSource openRows(long windowStart, long windowEnd, Partitioning partitioning) {
    if (view == null) {
      return ((DeadLetterBlocks) state).openRows();
    }
    return state.getKeyCount() == 0
        ? _ -> true
        : getFinalizerFactory(windowStart, windowEnd)
            .apply((GroupTable) state)
            .openRows(omittedGroupCount, partitioning);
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
