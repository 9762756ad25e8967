package dev.spillway.log.state;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import java.nio.ByteBuffer;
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
  private static final int FORMAT_VERSION = 1;

  /** The result shares the bytes of {@code chunk}. */
  public static ArchiveContent decode(ByteBuffer chunk) {
    WireReader reader = new WireReader(chunk);
    reader.readVersion("result archive", FORMAT_VERSION);
    List<PublishedWindows> entries = reader.readList(PublishedWindows::readFrom);
    Map<Long, ByteBuffer> contentByChunkId = new HashMap<>();
    for (int count = reader.readCount(); count > 0; count--) {
      contentByChunkId.put(reader.readVarLong(), reader.readBuffer());
    }
    return new ArchiveContent(entries, contentByChunkId);
  }

  public ByteBuffer encode() {
    WireWriter writer = new WireWriter(2 * ResultHistory.ARCHIVE_BYTES).writeByte(FORMAT_VERSION);
    writer.writeList(entries, PublishedWindows::writeTo).writeVarInt(contentByChunkId.size());
    contentByChunkId.forEach(
        (chunkId, content) -> writer.writeVarLong(chunkId).writeBytes(content));
    return writer.toBuffer();
  }
}
