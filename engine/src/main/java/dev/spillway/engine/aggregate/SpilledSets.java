package dev.spillway.engine.aggregate;

import dev.spillway.engine.spill.BlockStore;
import dev.spillway.engine.spill.Run;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The sets of values that were too large for a block of {@link SortedRuns}. Each is stored as runs
 * of its own, so that reading a key range never loads it. Only the keys stay in memory, and there
 * is at most one for each stored block.
 */
final class SpilledSets {
  private final Map<SetId, List<Run>> runsBySet = new LinkedHashMap<>();

  private record SetId(ByteBuffer groupKey, int aggregateIndex) {}

  /** Stores the sets that {@link GroupBlocks#encodeWithoutLargeSets} omits from {@code groups}. */
  void storeLargeSets(GroupBlocks blocks, int[] groups, BlockStore store) {
    for (GroupBlocks.LargeSet set : blocks.listLargeSets(groups)) {
      Run run = new Run(set.accumulator().encodeSlices(set.group(), blocks.blockBytes()), store);
      addRuns(new SetId(blocks.table().encodeKey(set.group()), set.aggregateIndex()), List.of(run));
    }
  }

  void addAll(SpilledSets other) {
    other.runsBySet.forEach(this::addRuns);
  }

  private void addRuns(SetId set, List<Run> runs) {
    runsBySet.computeIfAbsent(set, _ -> new ArrayList<>()).addAll(runs);
  }

  /** Merges the runs of each set until reading it needs little memory. */
  void limitFanIn(GroupTable emptyTable, BlockStore store) {
    runsBySet.replaceAll(
        (set, runs) ->
            new ArrayList<>(
                ((ValueSetAccumulator) emptyTable.getAccumulator(set.aggregateIndex))
                    .limitFanIn(runs, store)));
  }

  /** Makes the stored sets part of those {@code groups} of {@code table} that have their keys. */
  void attachTo(GroupTable table, int[] groups) {
    for (int index = 0; index < table.getAggregates().size() && !runsBySet.isEmpty(); index++) {
      if (table.getAccumulator(index) instanceof ValueSetAccumulator accumulator) {
        for (int group : groups) {
          List<Run> runs = runsBySet.get(new SetId(table.encodeKey(group), index));
          if (runs != null) {
            accumulator.attachRuns(group, runs);
          }
        }
      }
    }
  }
}
