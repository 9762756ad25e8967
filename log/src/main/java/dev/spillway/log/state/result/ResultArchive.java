package dev.spillway.log.state.result;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Stands in the index for consecutive old windows, whose entries are in a chunk.
 *
 * @param chunkId the chunk that holds the {@link ArchiveContent}
 * @param linkedChunkIds the rows of the windows that are not copied into that chunk, because they
 *     are too large or were unreadable
 * @param startMillis the start of the first window
 * @param endMillis the latest end of a window
 * @param baseOffsets the first offset in each partition
 * @param publishedMillis when the last window was published
 * @param joinedEndOffsets is empty unless it has dead letters that can quote joined tables. It then
 *     has the offset past the last row of each {@link DeletedRows#formatSource source}
 */
public record ResultArchive(
    long chunkId,
    List<Long> linkedChunkIds,
    long startMillis,
    long endMillis,
    List<Long> baseOffsets,
    List<Long> endOffsets,
    long publishedMillis,
    Map<String, Long> joinedEndOffsets) {

  /** Returns the offset past the last row of each source, in the dead letters of a table. */
  Map<String, Long> getEndOffsetsBySource(String tableName) {
    return joinedEndOffsets.isEmpty() ? Map.of(tableName, endOffsets.getFirst()) : joinedEndOffsets;
  }

  /** Returns this archive with the windows of {@code previous} before its own. */
  ResultArchive prependArchive(ResultArchive previous, String outputName) {
    Map<String, Long> mergedOffsets = new TreeMap<>();
    if (!joinedEndOffsets.isEmpty() || !previous.joinedEndOffsets.isEmpty()) {
      mergedOffsets.putAll(previous.getEndOffsetsBySource(outputName));
      mergedOffsets.putAll(getEndOffsetsBySource(outputName));
    }
    return new ResultArchive(
        chunkId,
        Stream.concat(previous.linkedChunkIds.stream(), linkedChunkIds.stream()).toList(),
        previous.startMillis,
        Math.max(previous.endMillis, endMillis),
        previous.baseOffsets,
        endOffsets,
        publishedMillis,
        mergedOffsets);
  }

  static ResultArchive readFrom(WireReader reader) {
    return new ResultArchive(
        reader.readVarLong(),
        readLongs(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        readLongs(reader),
        readLongs(reader),
        reader.readVarLong(),
        reader.getVersion() > 9 ? readEndOffsets(reader) : Map.of());
  }

  private static Map<String, Long> readEndOffsets(WireReader reader) {
    Map<String, Long> offsets = new TreeMap<>();
    for (int count = reader.readCount(); count > 0; count--) {
      offsets.put(reader.readString(), reader.readVarLong());
    }
    return offsets;
  }

  void writeTo(WireWriter writer) {
    writeLongs(linkedChunkIds, writer.writeVarLong(chunkId));
    writeLongs(baseOffsets, writer.writeVarLong(startMillis).writeVarLong(endMillis));
    writeLongs(endOffsets, writer);
    writer.writeVarLong(publishedMillis);
    if (writer.getVersion() > 9) {
      writer.writeVarInt(joinedEndOffsets.size());
      joinedEndOffsets.forEach((source, offset) -> writer.writeString(source).writeVarLong(offset));
    }
  }

  private static List<Long> readLongs(WireReader reader) {
    return List.copyOf(reader.readList(WireReader::readVarLong));
  }

  private static void writeLongs(List<Long> values, WireWriter writer) {
    writer.writeList(values, (value, target) -> target.writeVarLong(value));
  }
}
