package dev.spillway.engine.plan;

import java.util.List;

/**
 * Splits the rows of a result by the hash of the group keys at {@code keyIndexes}. Each chunk then
 * holds the rows of one partition.
 */
public record Partitioning(List<Integer> keyIndexes, int partitionCount) {
  public static final Partitioning NONE = new Partitioning(List.of(), 1);

  public boolean splitsRows() {
    return partitionCount > 1 && !keyIndexes.isEmpty();
  }
}
