package dev.spillway.engine.running;

import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.RunningTable;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.plan.Window;
import dev.spillway.engine.result.GroupClassifier;
import dev.spillway.engine.vector.Selection;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RunningTable} with an index of the groups that can have a row, so that finishing a step
 * evaluates only the groups that have changed.
 *
 * <p>The invariant: for each group that is not <em>stale</em>, the index agrees with the table. An
 * uncommitted step enters only the index, and leaves its groups stale. So the next refresh undoes
 * it, whether the step has been committed or discarded.
 *
 * <p>A group can also have input in {@link ColdGroups}, which each evaluation merges in. A key that
 * is only there has not changed since it failed HAVING, or since its rank was no better than the
 * bound that its {@link RankHeap} remembers. When it changes, it enters the table as a stale group.
 */
final class IndexedTable {
  /** The groups that stay in memory because they change often are at most this share of all. */
  private static final int FREQUENT_GROUP_DIVISOR = 8;

  /**
   * A group of a HOP with this many steps stays in memory, since each would be an entry on disk.
   */
  private static final int MAX_COLD_STEP_COUNT = 16;

  private final double phase;
  private final ColdGroups cold;
  private ViewDefinition view;
  private RunningTable table;
  private BitSet staleGroups = new BitSet();

  /**
   * The groups that are passed on at each step. Without a top-k, they are those that pass HAVING.
   * In any view they include those whose expressions fail, because the result reports them.
   */
  private BitSet listedGroups = new BitSet();

  private @Nullable RankIndex ranks;
  private boolean selectsAllGroups;

  /** Whether some cold groups were classified by an earlier view. */
  private boolean hasUnclassifiedColdGroups;

  /** {@code cold} must be empty. */
  IndexedTable(ViewDefinition view, double phase, ColdGroups cold) {
    this.view = view;
    this.phase = phase;
    this.cold = cold;
    table = new RunningTable(view, phase);
    resetIndex(view);
  }

  /**
   * As {@link #tryFinishStep}, for a window whose only input is {@code groups} of {@code input}.
   */
  static void finishWithoutState(
      ViewDefinition view, GroupTable input, int[] groups, StepOutput output) {
    var _ = new IndexedTable(view, 0, new ColdGroups(view)).tryFinishStep(input, groups, output);
  }

  RunningTable getTable() {
    return table;
  }

  long getMemoryBytes() {
    return table.getMemoryBytes()
        + (staleGroups.size() + (long) listedGroups.size()) / Byte.SIZE
        + (ranks == null ? 0 : ranks.getMemoryBytes());
  }

  /** Starts the index anew, for a view with the same aggregate. */
  void resetIndex(ViewDefinition replacement) {
    view = replacement;
    hasUnclassifiedColdGroups = !cold.isEmpty();
    ranks = view.topK().isPresent() ? new RankIndex(view) : null;
    selectsAllGroups = GroupClassifier.selectsAllGroups(view);
    listedGroups.clear();
    markAllStale();
  }

  void markAllStale() {
    markStale(table.listLiveGroups());
  }

  void addStep(ByteBuffer encoded, int step) {
    markStale(table.addStep(encoded, step));
  }

  void expireStep(ByteBuffer encoded, int step) {
    for (int group : table.expireStep(encoded, step)) {
      if (table.isLive(group) || !cold.isEmpty()) {
        staleGroups.set(group);
      } else {
        removeGroup(group);
      }
    }
    table.compactKeys();
  }

  /** Notes that the input of the {@code encoded} groups in {@link ColdGroups} has expired. */
  void expireColdStep(ByteBuffer encoded) {
    markStale(table.addKeys(encoded));
  }

  /** Brings the index up to date, and removes the groups that have no input. */
  void refreshIndex(GroupClassifier classifier) {
    if (cold.isEmpty()) {
      Arrays.stream(listGroups(staleGroups))
          .filter(group -> !table.isLive(group))
          .forEach(this::removeGroup);
      classifyGroups(table.getResults(listGroups(staleGroups)), classifier);
    } else {
      classifyWithColdInput(listGroups(staleGroups), classifier);
    }
    staleGroups.clear();
    table.compactKeys();
  }

  /**
   * Passes on the finished groups that can have a row, as if the {@code pendingGroups} of {@code
   * pending} had been added. Returns false, and passes nothing on, if it needs all cold groups.
   */
  boolean tryFinishStep(GroupTable pending, int[] pendingGroups, StepOutput output) {
    if (hasUnclassifiedColdGroups) {
      return false;
    }
    if (view.window().isUnbounded()) {
      // A group of an updating view loses its row with the next step.
      staleGroups.or(listedGroups);
    }
    int[] changedGroups = table.addKeys(pending, pendingGroups);
    for (int group : changedGroups) {
      staleGroups.clear(group);
    }
    refreshIndex(output.classifier());
    markStale(changedGroups);
    RunningTable.Results changed =
        cold.isEmpty()
            ? table.getResults(changedGroups, pending, pendingGroups)
            : getResultsWithColdInput(
                changedGroups, GroupBuffer.encodeBlocks(pending, pendingGroups));
    classifyGroups(changed, output.classifier());
    BitSet selectedGroups = (BitSet) listedGroups.clone();
    if (ranks != null
        && !ranks.trySelectCandidates(output.overallBound().orElseThrow(), selectedGroups)) {
      return false;
    }
    changed.select(selectedGroups).encodeFinished(output.consumer());
    selectedGroups.andNot(staleGroups);
    int[] unchangedGroups = listGroups(selectedGroups);
    RunningTable.Results unchanged =
        cold.isEmpty()
            ? table.getResults(unchangedGroups)
            : getResultsWithColdInput(unchangedGroups, Collections.emptyIterator());
    unchanged.encodeFinished(output.consumer());
    return true;
  }

  /** Returns the groups that have a row, may soon get one, or change often. None may be stale. */
  BitSet selectHotGroups() {
    BitSet hotGroups = (BitSet) listedGroups.clone();
    if (ranks != null) {
      ranks.selectReserve(hotGroups);
    }
    int maxCount = view.window().kind() == Window.Kind.HOP ? MAX_COLD_STEP_COUNT : 1 << 30;
    int minCount = 2;
    while (minCount < maxCount
        && table.streamGroupsWithSteps(minCount).count()
            > table.getLiveGroupCount() / FREQUENT_GROUP_DIVISOR) {
      minCount *= 2;
    }
    table.streamGroupsWithSteps(minCount).forEach(hotGroups::set);
    return hotGroups;
  }

  /**
   * Replaces the table with one that has only the keys of {@code hotGroups}. The caller must add
   * their input again, and must have moved that of all other groups to {@link ColdGroups}.
   */
  void retainKeys(BitSet hotGroups) {
    GroupTable keys = table.copyKeys(listGroups(hotGroups));
    if (ranks != null) {
      ranks.clear(hotGroups);
    }
    table.releaseBlocks();
    table = new RunningTable(view, phase);
    staleGroups = new BitSet();
    listedGroups = new BitSet();
    markStale(table.addKeys(keys, keys.listGroups()));
  }

  private RunningTable.Results getResultsWithColdInput(int[] groups, Iterator<ByteBuffer> pending) {
    GroupTable operand = table.copyKeys(groups);
    int[] operandGroups = operand.listGroups();
    var _ = cold.mergeInto(operand);
    pending.forEachRemaining(operand::merge);
    return table.getResults(groups, operand, operandGroups);
  }

  /** It removes each group that is not live, unless the index needs it. */
  private void classifyWithColdInput(int[] groups, GroupClassifier classifier) {
    GroupTable operand = table.copyKeys(groups);
    BitSet foundGroups = cold.mergeInto(operand);
    int[] operandGroups =
        IntStream.range(0, groups.length)
            .filter(index -> table.isLive(groups[index]) || foundGroups.get(index))
            .toArray();
    int[] presentGroups = Arrays.stream(operandGroups).map(index -> groups[index]).toArray();
    classifyGroups(table.getResults(presentGroups, operand, operandGroups), classifier);
    for (int index = 0; index < groups.length; index++) {
      int group = groups[index];
      if (!table.isLive(group) && !(foundGroups.get(index) && isIndexed(group))) {
        removeGroup(group);
      }
    }
  }

  private boolean isIndexed(int group) {
    return listedGroups.get(group) || (ranks != null && ranks.contains(group));
  }

  private void removeGroup(int group) {
    staleGroups.clear(group);
    listedGroups.clear(group);
    if (ranks != null) {
      ranks.grow(table.getCapacity());
      ranks.remove(group);
    }
    table.removeGroup(group);
  }

  private void classifyGroups(RunningTable.Results results, GroupClassifier classifier) {
    int[] groups = results.getGroups();
    if (selectsAllGroups) {
      for (int group : groups) {
        listedGroups.set(group);
      }
      return;
    }
    if (ranks != null) {
      ranks.grow(table.getCapacity());
    }
    for (int start = 0; start < groups.length; ) {
      int count = classifier.evaluateBatch(results, start);
      Selection passedRows = classifier.getPassedRows();
      for (int row = 0, passedIndex = 0; row < count; row++) {
        int group = groups[start + row];
        boolean hasPassed = passedIndex < passedRows.count && passedRows.rows[passedIndex] == row;
        passedIndex += hasPassed ? 1 : 0;
        boolean isListed = hasPassed ? ranks == null : classifier.hasFailed(row);
        if (isListed != listedGroups.get(group)) {
          listedGroups.set(group, isListed);
        }
        if (ranks != null && !hasPassed) {
          ranks.remove(group);
        }
      }
      if (ranks != null) {
        ranks.putRows(classifier, groups, start, count);
      }
      start += count;
    }
  }

  private void markStale(int[] groups) {
    for (int group : groups) {
      staleGroups.set(group);
    }
  }

  static int[] listGroups(BitSet set) {
    int[] groups = new int[set.cardinality()];
    for (int index = 0, group = -1; index < groups.length; index++) {
      group = set.nextSetBit(group + 1);
      groups[index] = group;
    }
    return groups;
  }
}
