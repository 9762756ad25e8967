package dev.spillway.engine.running;

import dev.spillway.engine.aggregate.GroupTable;
import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.engine.plan.VirtualGroupRange;
import java.util.Arrays;

/**
 * Divides the keys of one key group among shards. The widest shard has twice as many virtual groups
 * as the narrowest, because equal ones would all rehash in the same step.
 */
final class ShardLayout {
  static final int SHARD_COUNT = 64;

  private final KeyGroups keyGroups;
  private final VirtualGroupRange range;

  /** It is indexed by a virtual group minus the first one of the range. */
  private final byte[] shardIndexes;

  ShardLayout(KeyGroups keyGroups, int keyGroup) {
    this.keyGroups = keyGroups;
    range = keyGroups.getRange(keyGroup);
    shardIndexes = new byte[range.end() - range.first()];
    for (int index = 0; index < shardIndexes.length; index++) {
      double fraction = StrictMath.log1p((double) index / shardIndexes.length) / StrictMath.log(2);
      shardIndexes[index] = (byte) (fraction * SHARD_COUNT);
    }
  }

  VirtualGroupRange getRange() {
    return range;
  }

  /** Returns the groups of {@code table} for each shard, without those of other key groups. */
  int[][] splitGroups(GroupTable table) {
    byte[] shardByGroup = new byte[table.getGroupCount()];
    int[] sizes = new int[SHARD_COUNT + 1];
    for (int group = 0; group < shardByGroup.length; group++) {
      int virtualGroup = table.getVirtualGroup(group, keyGroups);
      shardByGroup[group] =
          range.contains(virtualGroup) ? shardIndexes[virtualGroup - range.first()] : SHARD_COUNT;
      sizes[shardByGroup[group]]++;
    }
    int[][] members = Arrays.stream(sizes).mapToObj(int[]::new).toArray(int[][]::new);
    Arrays.fill(sizes, 0);
    for (int group = 0; group < shardByGroup.length; group++) {
      members[shardByGroup[group]][sizes[shardByGroup[group]]++] = group;
    }
    return Arrays.copyOf(members, SHARD_COUNT);
  }
}
