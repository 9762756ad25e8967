package dev.spillway.engine.plan;

import java.util.List;

/**
 * Splits the rows of a result by the hash of the group keys at {@code keyIndexes}. Each chunk then
 * holds the rows of one partition.
 *
 * @param keyTypes the type as which each of those keys is hashed; empty for their own types
 */
public record Partitioning(List<Integer> keyIndexes, List<DataType> keyTypes, int partitionCount) {
  public static final Partitioning NONE = new Partitioning(List.of(), 1);

  public Partitioning(List<Integer> keyIndexes, int partitionCount) {
    this(keyIndexes, List.of(), partitionCount);
  }

  public boolean splitsRows() {
    return partitionCount > 1 && !keyIndexes.isEmpty();
  }
}
