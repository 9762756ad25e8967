package dev.spillway.log.state.result;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.util.List;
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
 */
public record ResultArchive(
    long chunkId,
    List<Long> linkedChunkIds,
    long startMillis,
    long endMillis,
    List<Long> baseOffsets,
    List<Long> endOffsets,
    long publishedMillis) {

  /** Returns this archive with the windows of {@code previous} before its own. */
  ResultArchive prependArchive(ResultArchive previous) {
    return new ResultArchive(
        chunkId,
        Stream.concat(previous.linkedChunkIds.stream(), linkedChunkIds.stream()).toList(),
        previous.startMillis,
        Math.max(previous.endMillis, endMillis),
        previous.baseOffsets,
        endOffsets,
        publishedMillis);
  }

  static ResultArchive readFrom(WireReader reader) {
    return new ResultArchive(
        reader.readVarLong(),
        readLongs(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        readLongs(reader),
        readLongs(reader),
        reader.readVarLong());
  }

  void writeTo(WireWriter writer) {
    writeLongs(linkedChunkIds, writer.writeVarLong(chunkId));
    writeLongs(baseOffsets, writer.writeVarLong(startMillis).writeVarLong(endMillis));
    writeLongs(endOffsets, writer);
    writer.writeVarLong(publishedMillis);
  }

  private static List<Long> readLongs(WireReader reader) {
    return List.copyOf(reader.readList(WireReader::readVarLong));
  }

  private static void writeLongs(List<Long> values, WireWriter writer) {
    writer.writeList(values, (value, target) -> target.writeVarLong(value));
  }
}
