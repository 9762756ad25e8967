package dev.spillway.engine.plan;

import static dev.spillway.engine.plan.KeyGroups.VIRTUAL_GROUPS_PER_PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyGroupsTest {
  private static final int MAX_ADDED_GROUP_COUNT = 64;

  /** Stored results and consumers rely on a partition being an equal range of the upper 32 bits. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7, 8, 1000, 1024})
  void keyKeepsItsPartitionWithAnyNumberOfKeyGroups(int partitionCount) {
    LongStream boundaries =
        LongStream.range(0, partitionCount)
            .map(partition -> (partition << 32) / partitionCount)
            .flatMap(upperBits -> LongStream.of(upperBits - 1, upperBits, upperBits + 1))
            .map(upperBits -> upperBits << 32);
    for (long hash : LongStream.concat(boundaries, new SplittableRandom(1).longs(1000)).toArray()) {
      int expectedPartition =
          BigInteger.valueOf(hash >>> 32)
              .multiply(BigInteger.valueOf(partitionCount))
              .shiftRight(32)
              .intValueExact();
      assertThat(
              IntStream.rangeClosed(partitionCount, partitionCount + MAX_ADDED_GROUP_COUNT)
                  .mapToObj(count -> new KeyGroups(partitionCount, count))
                  .map(groups -> groups.getKeyGroup(groups.getVirtualGroup(hash)) % partitionCount)
                  .distinct())
          .containsExactly(expectedPartition);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8})
  void keyGroupsOfAPartitionAreRangesOfEqualSize(int partitionCount) {
    for (int count = partitionCount; count <= partitionCount + MAX_ADDED_GROUP_COUNT; count++) {
      int[] keyGroups = listKeyGroups(new KeyGroups(partitionCount, count));
      int[] sizes = new int[count];
      Arrays.stream(keyGroups).forEach(keyGroup -> sizes[keyGroup]++);
      assertThat(
              IntStream.range(1, keyGroups.length)
                  .filter(index -> keyGroups[index] != keyGroups[index - 1]))
          .hasSize(count - 1);
      for (int keyGroup = 0; keyGroup < count; keyGroup++) {
        int firstSize = sizes[keyGroup % partitionCount];
        assertThat(sizes[keyGroup]).isPositive().isBetween(firstSize - 1, firstSize + 1);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 8})
  void addedKeyGroupMovesAtMostHalfOfOnePartition(int partitionCount) {
    for (int count = partitionCount; count < partitionCount + MAX_ADDED_GROUP_COUNT; count++) {
      int[] before = listKeyGroups(new KeyGroups(partitionCount, count));
      int[] after = listKeyGroups(new KeyGroups(partitionCount, count + 1));
      int[] moved =
          IntStream.range(0, before.length)
              .filter(index -> before[index] != after[index])
              .toArray();
      assertThat(moved.length).isLessThanOrEqualTo(VIRTUAL_GROUPS_PER_PARTITION / 2);
      assertThat(Arrays.stream(moved).map(index -> index / VIRTUAL_GROUPS_PER_PARTITION).distinct())
          .containsExactly(count % partitionCount);
    }
  }

  /** Returns the key group of each virtual group. */
  private static int[] listKeyGroups(KeyGroups groups) {
    return IntStream.range(0, groups.partitionCount() * VIRTUAL_GROUPS_PER_PARTITION)
        .map(groups::getKeyGroup)
        .toArray();
  }

  @ParameterizedTest
  @EnumSource(KeyGroups.Division.class)
  void rangeOfKeyGroupHasExactlyItsVirtualGroups(KeyGroups.Division division) {
    for (int count = 3; count < 40; count++) {
      KeyGroups keyGroups = new KeyGroups(3, count, division);
      int totalLength = 0;
      for (int keyGroup = 0; keyGroup < count; keyGroup++) {
        VirtualGroupRange range = keyGroups.getRange(keyGroup);
        assertThat(keyGroups.getKeyGroup(range.first())).isEqualTo(keyGroup);
        assertThat(keyGroups.getKeyGroup(range.end() - 1)).isEqualTo(keyGroup);
        totalLength += range.end() - range.first();
      }
      assertThat(totalLength).isEqualTo(3 * KeyGroups.VIRTUAL_GROUPS_PER_PARTITION);
    }
  }
}
