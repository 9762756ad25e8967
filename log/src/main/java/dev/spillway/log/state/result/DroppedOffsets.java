package dev.spillway.log.state.result;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The end offsets of dropped views, by name. A Kafka consumer knows a topic only by its name, so it
 * would apply its old position to a new view whose offsets started at 0, and skip rows. Their gaps
 * stay too, because a position in one must remain an error.
 */
public final class DroppedOffsets {
  private static final int MAX_NAME_COUNT = 4_096;

  private final SequencedMap<String, List<Long>> offsetsByName = new LinkedHashMap<>();
  private final Map<String, List<OffsetGap>> gapsByName = new HashMap<>();

  public void addStream(String name, ResultStream stream) {
    List<Long> offsets = new ArrayList<>();
    for (int partition = 0; partition < stream.getPartitionCount(); partition++) {
      offsets.add(stream.getEndOffset(partition));
    }
    // An earlier view of that name may have had more partitions.
    offsets.addAll(getOffsets(name).stream().skip(offsets.size()).toList());
    offsetsByName.putLast(name, offsets);
    gapsByName.put(
        name, Stream.concat(getGaps(name).stream(), stream.getGaps().stream()).distinct().toList());
    if (offsetsByName.size() > MAX_NAME_COUNT) {
      gapsByName.remove(offsetsByName.pollFirstEntry().getKey());
    }
  }

  public boolean isLost(String name, int partition, long offset) {
    return getGaps(name).stream()
        .anyMatch(gap -> partition < gap.startOffsets().size() && gap.isLost(partition, offset));
  }

  private List<OffsetGap> getGaps(String name) {
    return gapsByName.getOrDefault(name, List.of());
  }

  public void continueStream(String name, ResultStream stream) {
    List<Long> offsets = getOffsets(name);
    for (int partition = 0;
        partition < Math.min(offsets.size(), stream.getPartitionCount());
        partition++) {
      stream.assignOffsets(partition, offsets.get(partition));
    }
  }

  /** Returns 0 if the name is new or forgotten. */
  public long getOffset(String name, int partition) {
    List<Long> offsets = getOffsets(name);
    return partition < offsets.size() ? offsets.get(partition) : 0;
  }

  private List<Long> getOffsets(String name) {
    return offsetsByName.getOrDefault(name, List.of());
  }

  public void restore(WireReader reader) {
    for (int count = reader.getVersion() > 4 ? reader.readCount() : 0; count > 0; count--) {
      String name = reader.readString();
      offsetsByName.put(name, reader.readList(WireReader::readVarLong));
      if (reader.getVersion() > 8) {
        gapsByName.put(name, reader.readList(OffsetGap::readFrom));
      }
    }
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarInt(offsetsByName.size());
    offsetsByName.forEach(
        (name, offsets) ->
            writer
                .writeString(name)
                .writeList(offsets, (offset, output) -> output.writeVarLong(offset))
                .writeList(getGaps(name), OffsetGap::writeTo));
  }
}
