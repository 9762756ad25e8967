package dev.spillway.log.state.window;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;

/**
 * Selects the inputs of one {@link Compaction.Kind} by size tiers: a number of new segments, and
 * before them each earlier one that is not larger than those that follow it.
 *
 * <p>So the remaining segments shrink geometrically. Their number is logarithmic, they total about
 * twice the first one, and a byte is copied a logarithmic number of times. After segments of 100,
 * 30 and 10 bytes, new ones of 25 bytes in all are compacted together with the last two.
 */
final class CompactionPolicy {
  private final long maxBytesPerGroup;

  /** The segments from this time on are new. */
  private long newStartMillis;

  /** {@code maxBytesPerGroup} limits the mean size of a key group in all inputs together. */
  CompactionPolicy(long maxBytesPerGroup) {
    this.maxBytesPerGroup = maxBytesPerGroup;
  }

  /**
   * Returns at least two consecutive segments with equal key groups, between {@code startMillis}
   * and {@code endMillis}. Returns none while there are fewer than {@code minNewCount} new ones,
   * unless no further one could join them.
   *
   * @param segments by their start
   */
  List<StateSegment> selectInputs(
      NavigableMap<Long, StateSegment> segments,
      long startMillis,
      long endMillis,
      int minNewCount) {
    Deque<StateSegment> inputs = new ArrayDeque<>();
    long byteCount = 0;
    boolean isFull = false;
    for (StateSegment next : segments.tailMap(Math.max(startMillis, newStartMillis)).values()) {
      if (next.endMillis() > endMillis) {
        break;
      }
      isFull = !inputs.isEmpty() && !canJoin(next, inputs.getLast(), byteCount);
      if (isFull && inputs.size() > 1) {
        break;
      } else if (isFull) {
        // A single segment stays as it is.
        inputs.clear();
        byteCount = 0;
        isFull = false;
        newStartMillis = next.startMillis();
      }
      inputs.addLast(next);
      byteCount += next.getByteCount();
    }
    if (!isFull && inputs.size() < minNewCount) {
      return List.of();
    }
    newStartMillis = inputs.getLast().endMillis();
    long firstMillis = inputs.getFirst().startMillis();
    for (StateSegment earlier :
        segments.subMap(startMillis, true, firstMillis, false).descendingMap().values()) {
      if (earlier.getByteCount() > byteCount || !canJoin(earlier, inputs.getFirst(), byteCount)) {
        break;
      }
      inputs.addFirst(earlier);
      byteCount += earlier.getByteCount();
    }
    return List.copyOf(inputs);
  }

  /** Returns the end of the latest inputs. */
  long getNewStartMillis() {
    return newStartMillis;
  }

  private boolean canJoin(StateSegment segment, StateSegment neighbor, long byteCount) {
    return segment.keyGroups().equals(neighbor.keyGroups())
        && (byteCount + segment.getByteCount()) / segment.keyGroups().count() <= maxBytesPerGroup;
  }

  void restore(WireReader reader) {
    newStartMillis = reader.readVarLong();
  }

  void writeTo(WireWriter writer) {
    writer.writeVarLong(newStartMillis);
  }
}
