package dev.spillway.engine.plan;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.Objects;

/**
 * Divides the keys of a view among {@code count} merges.
 *
 * <p>A key's hash selects one of a fixed number of <em>virtual groups</em>, and each Kafka
 * partition is {@link #VIRTUAL_GROUPS_PER_PARTITION} consecutive ones. Neither ever changes. A
 * <em>key group</em> is a range of virtual groups inside one partition, so its rows need only one
 * chunk. Key group {@code g} lies in partition {@code g % partitionCount}, and the {@link Division}
 * gives its range there.
 *
 * <p>With 2 partitions and 3 key groups, group 0 is the first half of partition 0, group 2 is its
 * second half, and group 1 is all of partition 1. A fourth key group would halve partition 1, and
 * leave groups 0 and 2 as they are.
 *
 * @param count at least {@code partitionCount}
 */
public record KeyGroups(int partitionCount, int count, Division division) {
  public static final int VIRTUAL_GROUPS_PER_PARTITION = 4096;

  /** All keys in one group. */
  public static final KeyGroups SINGLE = onePerPartition(1);

  /** How a partition is cut into ranges. The ordinals are part of the snapshot. */
  public enum Division {
    /** The best balance. A further key group changes every range of its partition. */
    EQUAL,

    /**
     * A further key group halves the largest range and changes no other, so that running state is
     * loaded again only for that range. A range can be twice as large as another.
     */
    HALVING
  }

  public KeyGroups(int partitionCount, int count) {
    this(partitionCount, count, Division.EQUAL);
  }

  public KeyGroups {
    if (partitionCount < 1
        || count < partitionCount
        || count > (long) partitionCount * VIRTUAL_GROUPS_PER_PARTITION) {
      throw new IllegalArgumentException(
          "count %d must be 1 to %d times partitionCount %d"
              .formatted(count, VIRTUAL_GROUPS_PER_PARTITION, partitionCount));
    }
  }

  public static KeyGroups onePerPartition(int partitionCount) {
    return new KeyGroups(partitionCount, partitionCount);
  }

  /** Returns as many key groups for running state. Up to two per partition, they are the same. */
  public KeyGroups forRunningState() {
    return count <= 2 * partitionCount
        ? this
        : new KeyGroups(partitionCount, count, Division.HALVING);
  }

  public static KeyGroups readFrom(WireReader reader) {
    return new KeyGroups(
        reader.readVarInt(), reader.readVarInt(), reader.readEnum(Division.values()));
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(partitionCount).writeVarInt(count).writeEnum(division);
  }

  /** Returns the one of {@code bucketCount} equal ranges of hashes that contains {@code hash}. */
  public static int reduceHash(long hash, int bucketCount) {
    return (int) (((hash >>> 32) * bucketCount) >>> 32);
  }

  /** Returns the virtual group of a key's {@code hash}. It does not depend on {@code count}. */
  public int getVirtualGroup(long hash) {
    return reduceHash(hash, partitionCount * VIRTUAL_GROUPS_PER_PARTITION);
  }

  /** Returns the key group whose range contains {@code virtualGroup}. */
  public int getKeyGroup(int virtualGroup) {
    int partition = virtualGroup / VIRTUAL_GROUPS_PER_PARTITION;
    if (count == partitionCount) {
      return partition;
    }
    int rangeCount = Math.ceilDiv(count - partition, partitionCount);
    if (division == Division.HALVING) {
      // As in linear hashing, with the leading bits of the virtual group as the low bits of a hash.
      int powerOfTwo = Integer.highestOneBit(rangeCount);
      int rangeNumber = reverseBits(virtualGroup) & (2 * powerOfTwo - 1);
      return (rangeNumber < rangeCount ? rangeNumber : rangeNumber - powerOfTwo) * partitionCount
          + partition;
    }
    int rangeIndex =
        virtualGroup % VIRTUAL_GROUPS_PER_PARTITION * rangeCount / VIRTUAL_GROUPS_PER_PARTITION;
    // The ranges are numbered from both ends inward, as in 0, 2, 4, 3, 1. A new one is then in the
    // middle, where it takes half as many keys away from the others' ranges as at an end.
    int rangeNumber = Math.min(2 * rangeIndex, 2 * (rangeCount - rangeIndex) - 1);
    return rangeNumber * partitionCount + partition;
  }

  /** Returns the virtual groups for which {@link #getKeyGroup} returns {@code keyGroup}. */
  public VirtualGroupRange getRange(int keyGroup) {
    int partition = Objects.checkIndex(keyGroup, count) % partitionCount;
    int rangeCount = Math.ceilDiv(count - partition, partitionCount);
    int rangeNumber = keyGroup / partitionCount;
    int base = partition * VIRTUAL_GROUPS_PER_PARTITION;
    if (division == Division.HALVING) {
      int powerOfTwo = Integer.highestOneBit(rangeCount);
      boolean isHalf = rangeNumber >= powerOfTwo || rangeNumber + powerOfTwo < rangeCount;
      int first = base + reverseBits(rangeNumber);
      return new VirtualGroupRange(
          first, first + VIRTUAL_GROUPS_PER_PARTITION / (isHalf ? 2 * powerOfTwo : powerOfTwo));
    }
    int rangeIndex = rangeNumber % 2 == 0 ? rangeNumber / 2 : rangeCount - (rangeNumber + 1) / 2;
    return new VirtualGroupRange(
        base + Math.ceilDiv(rangeIndex * VIRTUAL_GROUPS_PER_PARTITION, rangeCount),
        base + Math.ceilDiv((rangeIndex + 1) * VIRTUAL_GROUPS_PER_PARTITION, rangeCount));
  }

  /** Reverses the bits of {@code value} that number a virtual group within its partition. */
  private static int reverseBits(int value) {
    return Integer.reverse(value)
        >>> Integer.numberOfLeadingZeros(VIRTUAL_GROUPS_PER_PARTITION - 1);
  }
}
