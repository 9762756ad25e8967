package dev.spillway.engine.mirror;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.spill.BlockCompression;
import dev.spillway.engine.vector.ByteArena;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one chunk of a keyed table, with the columns of one mirror.
 *
 * @param endMillis the end of the chunk's segment
 * @param byteCount the length of {@code compressed} after decompression
 */
public record ChangeBlock(long endMillis, int byteCount, ByteBuffer compressed) {
  /** Collects the changes of a block. */
  public static final class Builder {
    private final WireWriter writer = new WireWriter();

    /** {@code key} is a slice of {@code arena}. {@code packedRow} is null for a deletion. */
    public void addChange(ByteArena arena, long key, @Nullable ByteArena packedRow) {
      int keyLength = ByteArena.getLength(key);
      writer.writeVarInt(keyLength).writeRaw(arena.getArray(), ByteArena.getOffset(key), keyLength);
      writer.writeVarInt(packedRow == null ? 0 : packedRow.getSize() + 1);
      if (packedRow != null) {
        writer.writeRaw(packedRow.getArray(), 0, packedRow.getSize());
      }
    }

    public ChangeBlock build(long endMillis) {
      ByteBuffer compressed = BlockCompression.compressBlock(writer.toBuffer());
      return new ChangeBlock(endMillis, writer.size(), compressed);
    }
  }

  void applyTo(ShardWriter[] shards) throws IOException {
    ByteArena content = new ByteArena(byteCount);
    content.append(BlockCompression.decompressBlock(compressed, byteCount));
    byte[] bytes = content.getArray();
    long second = MirrorVersion.getFirstSecond(endMillis);
    WireReader reader = new WireReader(content.toBuffer());
    while (reader.remaining() > 0) {
      long key = readSlice(reader, reader.readVarInt());
      int rowLength = reader.readVarInt() - 1;
      long row = rowLength < 0 ? -1 : readSlice(reader, rowLength);
      long hash = MirrorShard.computeHash(bytes, key);
      shards[MirrorShard.getShardIndex(hash)].addChange(bytes, key, hash, row, second);
    }
  }

  private static long readSlice(WireReader reader, int length) {
    return ByteArena.createSlice(reader.readRaw(length).arrayOffset(), length);
  }

  static ChangeBlock readFrom(WireReader reader) {
    return new ChangeBlock(reader.readVarLong(), reader.readVarInt(), reader.readBuffer());
  }

  void writeTo(WireWriter writer) {
    writer.writeVarLong(endMillis).writeVarInt(byteCount).writeBytes(compressed.duplicate());
  }
}
