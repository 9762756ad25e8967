package dev.spillway.engine.mirror;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;

/**
 * How much of a table's log a mirror has. It means the same on each node.
 *
 * @param minVersionMillis the earliest version that the mirror has
 * @param completeMillis the mirror has all changes before this time
 * @param nextChunkId the next chunk of a segment that the mirror has in part, or {@link #NO_CHUNK}
 */
public record MirrorPosition(long minVersionMillis, long completeMillis, long nextChunkId) {
  public static final long NO_CHUNK = -1;
  public static final MirrorPosition EMPTY = new MirrorPosition(0, Long.MIN_VALUE, NO_CHUNK);

  /** That of a mirror that could not be stored. It has no version, and gets no update. */
  public static final MirrorPosition FAILED =
      new MirrorPosition(Long.MAX_VALUE, Long.MAX_VALUE, NO_CHUNK);

  public boolean hasVersion(long versionMillis) {
    return minVersionMillis <= versionMillis && versionMillis <= completeMillis;
  }

  static MirrorPosition readFrom(WireReader reader) {
    return new MirrorPosition(reader.readLong(), reader.readLong(), reader.readLong());
  }

  void writeTo(WireWriter writer) {
    writer.writeLong(minVersionMillis).writeLong(completeMillis).writeLong(nextChunkId);
  }
}
