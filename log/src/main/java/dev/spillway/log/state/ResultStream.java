package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;

/** The retained windows of one view, or of a system stream, in publication order. */
public final class ResultStream {
  private final List<PublishedWindows> entries = new ArrayList<>();
  private final long[] endOffsets;
  private int removedCount;

  ResultStream(int partitionCount) {
    endOffsets = new long[partitionCount];
  }

  public int getPartitionCount() {
    return endOffsets.length;
  }

  /** Returns the offset that the next row of {@code partition} will get. */
  public long getEndOffset(int partition) {
    return endOffsets[partition];
  }

  /** Returns a view that is valid until the next entry is applied. */
  public List<PublishedWindows> getEntries() {
    return Collections.unmodifiableList(entries.subList(removedCount, entries.size()));
  }

  /** Returns the entries from the first that meets {@code condition}, which all later ones must. */
  public List<PublishedWindows> getEntriesFrom(Predicate<PublishedWindows> condition) {
    int low = removedCount;
    int high = entries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (condition.test(entries.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return Collections.unmodifiableList(entries.subList(low, entries.size()));
  }

  /** Returns the first of {@code rowCount} new offsets. */
  long assignOffsets(int partition, long rowCount) {
    long baseOffset = endOffsets[partition];
    endOffsets[partition] += rowCount;
    return baseOffset;
  }

  void add(PublishedWindows entry) {
    entries.add(entry);
  }

  void removeFirst() {
    if (++removedCount > entries.size() / 8) {
      entries.subList(0, removedCount).clear();
      removedCount = 0;
    }
  }

  /** Reads the offsets. The owner of the entries adds them. */
  static ResultStream readFrom(WireReader reader) {
    ResultStream stream = new ResultStream(reader.readCount());
    Arrays.setAll(stream.endOffsets, _ -> reader.readVarLong());
    return stream;
  }

  void writeTo(WireWriter writer) {
    writer.writeVarInt(endOffsets.length);
    Arrays.stream(endOffsets).forEach(writer::writeVarLong);
  }
}
