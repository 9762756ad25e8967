package dev.spillway.engine.running;

import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.aggregate.RunningTable;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.engine.result.GroupClassifier;
import dev.spillway.engine.vector.Selection;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RunningTable} with an index of the groups that can have a row, so that finishing a step
 * evaluates only the groups that have changed.
 *
 * <p>The invariant: for each group that is not <em>stale</em>, the index agrees with the table. An
 * uncommitted step enters only the index, and leaves its groups stale. So the next refresh undoes
 * it, whether the step has been committed or discarded.
 */
final class IndexedTable {
  private final RunningTable table;
  private final BitSet staleGroups = new BitSet();

  /**
   * The groups that are passed on at each step. Without a top-k, they are those that pass HAVING.
   * In any view they include those whose expressions fail, because the result reports them.
   */
  private final BitSet listedGroups = new BitSet();

  private @Nullable RankIndex ranks;
  private boolean selectsAllGroups;

  IndexedTable(ViewDefinition view, double phase) {
    table = new RunningTable(view, phase);
    resetIndex(view);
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
  void resetIndex(ViewDefinition view) {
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
    markStale(table.expireStep(encoded, step));
  }

  /** Removes the stale groups that are not live. */
  void removeExpiredGroups() {
    for (int group = staleGroups.nextSetBit(0);
        group >= 0;
        group = staleGroups.nextSetBit(group + 1)) {
      if (!table.isLive(group)) {
        staleGroups.clear(group);
        listedGroups.clear(group);
        if (ranks != null) {
          ranks.grow(table.getCapacity());
          ranks.remove(group);
        }
        table.removeGroup(group);
      }
    }
    table.compactKeys();
  }

  /** Brings the index up to date. */
  void refreshIndex(GroupClassifier classifier) {
    removeExpiredGroups();
    classifyGroups(table.getResults(listGroups(staleGroups)), classifier);
    staleGroups.clear();
  }

  /**
   * Passes on the finished groups that can have a row, as if the {@code pendingGroups} of {@code
   * pending} had been added.
   */
  void finishStep(GroupTable pending, int[] pendingGroups, StepOutput output) {
    int[] changedGroups = table.addKeys(pending, pendingGroups);
    for (int group : changedGroups) {
      staleGroups.clear(group);
    }
    refreshIndex(output.classifier());
    markStale(changedGroups);
    RunningTable.Results changed = table.getResults(changedGroups, pending, pendingGroups);
    classifyGroups(changed, output.classifier());
    BitSet selectedGroups = (BitSet) listedGroups.clone();
    if (ranks != null) {
      ranks.selectCandidates(output.overallBound().orElseThrow(), selectedGroups);
    }
    changed.select(selectedGroups).encodeFinished(output.consumer());
    selectedGroups.andNot(staleGroups);
    table.getResults(listGroups(selectedGroups)).encodeFinished(output.consumer());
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

  private static int[] listGroups(BitSet set) {
    int[] groups = new int[set.cardinality()];
    for (int index = 0, group = -1; index < groups.length; index++) {
      group = set.nextSetBit(group + 1);
      groups[index] = group;
    }
    return groups;
  }
}
