package dev.spillway.log.state.result;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The chunk of a {@link ResultArchive}.
 *
 * @param contentByChunkId the copied result chunks, under the ids by which the entries name them
 */
public record ArchiveContent(
    List<PublishedWindows> entries, Map<Long, ByteBuffer> contentByChunkId) {
  public static final ArchiveContent EMPTY = new ArchiveContent(List.of(), Map.of());

  /** The entries of format version 1 have the encoding of sequencer entry version 8, and so on. */
  private static final int ENTRY_VERSION_OFFSET = 7;

  /** The result shares the bytes of {@code chunk}. */
  public static ArchiveContent decode(ByteBuffer chunk) {
    WireReader reader = new WireReader(chunk);
    int version = Format.RESULT_ARCHIVE.readVersion(reader);
    List<PublishedWindows> entries =
        reader.readWithVersion(
            version + ENTRY_VERSION_OFFSET, input -> input.readList(PublishedWindows::readFrom));
    Map<Long, ByteBuffer> contentByChunkId = new HashMap<>();
    for (int count = reader.readCount(); count > 0; count--) {
      contentByChunkId.put(reader.readVarLong(), reader.readBuffer());
    }
    return new ArchiveContent(entries, contentByChunkId);
  }

  /**
   * Returns this content followed by {@code next}. If {@code isView}, consecutive windows without
   * input become one entry.
   */
  public ArchiveContent appendContent(ArchiveContent next, boolean isView) {
    List<PublishedWindows> allEntries = new ArrayList<>(entries);
    for (PublishedWindows entry : next.entries) {
      boolean isMerged = isView && !allEntries.isEmpty() && allEntries.getLast().canMerge(entry);
      allEntries.add(isMerged ? allEntries.removeLast().mergeWith(entry) : entry);
    }
    Map<Long, ByteBuffer> allContents = new HashMap<>(contentByChunkId);
    allContents.putAll(next.contentByChunkId);
    return new ArchiveContent(allEntries, allContents);
  }

  public ByteBuffer encode() {
    int contentBytes = contentByChunkId.values().stream().mapToInt(ByteBuffer::remaining).sum();
    int indexBytes = 64 * (entries.size() + contentByChunkId.size());
    int level = entries.stream().anyMatch(PublishedWindows::needsLevel2) ? 2 : 1;
    int version = Format.RESULT_ARCHIVE.getVersion(level);
    WireWriter writer = new WireWriter(contentBytes + indexBytes).writeByte(version);
    writer.setVersion(version + ENTRY_VERSION_OFFSET);
    writer.writeList(entries, PublishedWindows::writeTo).writeVarInt(contentByChunkId.size());
    contentByChunkId.forEach(
        (chunkId, content) -> writer.writeVarLong(chunkId).writeBytes(content));
    return writer.toBuffer();
  }
}
