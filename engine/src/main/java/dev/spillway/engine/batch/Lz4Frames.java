package dev.spillway.engine.batch;

import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * The LZ4 frame format with independent blocks, as Kafka requires. The library's frame reader
 * allocates two block buffers per frame, so only its block decoder is used. The frame's checksums
 * are skipped: the batch checksum covers the same bytes.
 */
final class Lz4Frames {
  private static final int MAGIC = 0x184D2204;
  private static final int VERSION_MASK = 0xC0;
  private static final int VERSION = 0x40;
  private static final int BLOCK_CHECKSUM_FLAG = 0x10;
  private static final int CONTENT_SIZE_FLAG = 0x08;
  private static final int CONTENT_CHECKSUM_FLAG = 0x04;
  private static final int DICTIONARY_FLAG = 0x01;
  private static final int MIN_HEADER_BYTES = 7;

  private static final LZ4SafeDecompressor BLOCK_DECODER =
      LZ4Factory.fastestInstance().safeDecompressor();

  private Lz4Frames() {}

  private interface BlockVisitor {
    /** {@code position} is relative to the input buffer. */
    void visitBlock(int position, int length, boolean isStored, int maxBlockBytes);
  }

  static void decompress(ByteBuffer input, ByteArena output, int maxBytes) {
    int start = output.getSize();
    try {
      visitBlocks(
          input,
          (position, length, isStored, maxBlockBytes) -> {
            int offset = input.arrayOffset() + position;
            if (isStored) {
              output.append(input.array(), offset, length);
            } else {
              byte[] array = output.reserve(maxBlockBytes);
              int size = output.getSize();
              output.setSize(
                  size
                      + BLOCK_DECODER.decompress(
                          input.array(), offset, length, array, size, maxBlockBytes));
            }
            Decompressor.checkSize(output.getSize() - start, maxBytes);
          });
    } catch (LZ4Exception e) {
      throw createException();
    }
  }

  /** Bounds the decompressed size by the block headers. Returns 0 for a corrupt frame. */
  static long sumBlocks(ByteBuffer input) {
    long[] byteCount = {0};
    try {
      visitBlocks(
          input,
          (_, length, isStored, maxBlockBytes) ->
              byteCount[0] += isStored ? length : maxBlockBytes);
    } catch (DataException e) {
      return 0;
    }
    return byteCount[0];
  }

  private static void visitBlocks(ByteBuffer input, BlockVisitor visitor) {
    input.order(ByteOrder.LITTLE_ENDIAN);
    do {
      visitFrame(input, visitor);
    } while (input.hasRemaining());
  }

  private static void visitFrame(ByteBuffer input, BlockVisitor visitor) {
    int header = skipBytes(input, MIN_HEADER_BYTES);
    int flags = input.get(header + 4);
    int blockSizeCode = input.get(header + 5) >> 4 & 7;
    if (input.getInt(header) != MAGIC
        || (flags & (VERSION_MASK | DICTIONARY_FLAG)) != VERSION
        || blockSizeCode < 4) {
      throw createException();
    }
    int maxBlockBytes = 1 << (8 + 2 * blockSizeCode);
    skipBytes(input, (flags & CONTENT_SIZE_FLAG) == 0 ? 0 : Long.BYTES);
    int blockHeader;
    while ((blockHeader = input.getInt(skipBytes(input, Integer.BYTES))) != 0) {
      int length = blockHeader & Integer.MAX_VALUE;
      visitor.visitBlock(skipBytes(input, length), length, blockHeader < 0, maxBlockBytes);
      skipBytes(input, (flags & BLOCK_CHECKSUM_FLAG) == 0 ? 0 : Integer.BYTES);
    }
    skipBytes(input, (flags & CONTENT_CHECKSUM_FLAG) == 0 ? 0 : Integer.BYTES);
  }

  /** Returns the position of the skipped bytes. */
  private static int skipBytes(ByteBuffer input, int byteCount) {
    if (byteCount > input.remaining()) {
      throw createException();
    }
    int position = input.position();
    input.position(position + byteCount);
    return position;
  }

  private static DataException createException() {
    return Decompressor.createCorruptionException("lz4");
  }
}
