package dev.spillway.engine;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.OutputState;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.result.RowSource;
import dev.spillway.engine.result.ViewFinalizer;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the contributions to one output, window and key group, and produces its rows. A top-k has
 * two stages: a merger per key group calls {@link #selectCandidates}, and a separate merger
 * receives those through {@link #addCandidates}. No method fails on users' data. Not thread-safe.
 */
public final class WindowMerger {

  private final int outputId;

  /** Null for the dead letters. */
  private final @Nullable ViewDefinition view;

  private final OutputState state;
  private final ResultBound resultBound;
  private long recordCount;
  private long deadLetterCount;
  private long omittedGroupCount;
  private boolean hasCandidates;

  public WindowMerger(TablePlan plan, int outputId) {
    this.outputId = outputId;
    view = plan.views().stream().filter(other -> other.id() == outputId).findAny().orElse(null);
    if (view == null && outputId != -plan.table().id()) {
      throw new IllegalArgumentException(
          "table " + plan.table().name() + " has no outputId " + outputId);
    }
    state = view == null ? new DeadLetterBlocks() : new GroupTable(view);
    resultBound = view == null ? ResultBound.NONE : ResultBound.of(view);
  }

  /** Adds an element of {@link Combiner#split}, and keeps no reference to it. */
  public void add(ByteBuffer encodedContribution) {
    Contribution contribution = readContribution(encodedContribution);
    if (hasCandidates) {
      throw new IllegalStateException("a merger takes contributions or candidates, not both");
    }
    state.merge(contribution.state());
    recordCount += contribution.recordCount();
    deadLetterCount += contribution.deadLetterCount();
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
  public List<ByteBuffer> selectCandidates(long windowStart, long windowEnd, int resultGroupCount) {
    if (view == null) {
      throw new IllegalStateException("the dead letters have no top-k");
    }
    return new ViewFinalizer(view, (GroupTable) state, windowStart, windowEnd)
        .selectCandidates(resultGroupCount).stream()
            .map(
                candidates ->
                    new Contribution(
                            outputId,
                            recordCount,
                            deadLetterCount,
                            candidates.unlistedOmissionCount(),
                            candidates.groups())
                        .encode())
            .toList();
  }

  /**
   * Adds one key group's candidates. Each states the whole window's counts, which are not summed.
   */
  public void addCandidates(ByteBuffer encodedCandidates) {
    Contribution candidates = readContribution(encodedCandidates);
    long expectedCount = hasCandidates ? candidates.recordCount() : 0;
    if (recordCount != expectedCount) {
      throw new IllegalStateException(
          "candidates cover %d records, but the merger already covers %d"
              .formatted(candidates.recordCount(), recordCount));
    }
    state.merge(candidates.state());
    hasCandidates = true;
    recordCount = candidates.recordCount();
    deadLetterCount = candidates.deadLetterCount();
    omittedGroupCount += candidates.omittedGroupCount();
  }

  /** Ends the merge. The rows are the same however the records were split and merged. */
  public ResultEncoder finish(long windowStart, long windowEnd) {
    return new ResultEncoder(
        openRows(windowStart, windowEnd), windowEnd - 1, recordCount, deadLetterCount);
  }

  private RowSource openRows(long windowStart, long windowEnd) {
    if (view == null) {
      return ((DeadLetterBlocks) state).openRows();
    }
    return state.getKeyCount() == 0
        ? _ -> true
        : new ViewFinalizer(view, (GroupTable) state, windowStart, windowEnd)
            .openRows(omittedGroupCount);
  }

  private Contribution readContribution(ByteBuffer encoded) {
    Contribution contribution = Contribution.readFrom(new WireReader(encoded));
    if (contribution.outputId() != outputId) {
      throw new FormatException(
          "contribution is for output " + contribution.outputId() + ", expected " + outputId);
    }
    return contribution;
  }
}
