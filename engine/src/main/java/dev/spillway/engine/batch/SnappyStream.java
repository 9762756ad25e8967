package dev.spillway.engine.batch;

import dev.spillway.engine.vector.ByteArena;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.ToLongFunction;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;

/** Snappy as Kafka clients send it: in xerial's block stream (Java), or as one raw block. */
final class SnappyStream {
  /** The bytes {@code 0x82 S N A P P Y 0x00}; two 4-byte version numbers follow. */
  private static final long XERIAL_MAGIC = 0x82534E4150505900L;

  private static final int XERIAL_HEADER_BYTES = 16;
  private static final int MAX_VARINT_BYTES = 5;

  private SnappyStream() {}

  static void decompress(ByteBuffer input, ByteArena output, int maxBytes) {
    int start = output.getSize();
    sumBlocks(input, block -> decompressBlock(block, output, start, maxBytes));
  }

  /** Returns the size that the blocks declare. It needs no native library. */
  static long readDeclaredSize(ByteBuffer input) {
    return sumBlocks(input, SnappyStream::readBlockSize);
  }

  private static long sumBlocks(ByteBuffer input, ToLongFunction<ByteBuffer> function) {
    long byteCount =
        hasXerialHeader(input) ? 0 : function.applyAsLong(readBlock(input, input.remaining()));
    while (input.hasRemaining()) {
      if (hasXerialHeader(input)) {
        input.position(input.position() + XERIAL_HEADER_BYTES);
      } else {
        int length = input.remaining() < Integer.BYTES ? -1 : input.getInt();
        byteCount += function.applyAsLong(readBlock(input, length));
      }
    }
    return byteCount;
  }

  private static ByteBuffer readBlock(ByteBuffer input, int length) {
    if (length <= 0 || length > input.remaining()) {
      throw Decompressor.createCorruptionException("snappy");
    }
    input.position(input.position() + length);
    return input.slice(input.position() - length, length);
  }

  /** A block starts with its decompressed size, as a varint of 32 bits. */
  private static long readBlockSize(ByteBuffer block) {
    long byteCount = 0;
    for (int index = 0; index < Math.min(block.limit(), MAX_VARINT_BYTES); index++) {
      byteCount |= (block.get(index) & 0x7FL) << (7 * index);
      if (block.get(index) >= 0) {
        return byteCount;
      }
    }
    throw Decompressor.createCorruptionException("snappy");
  }

  private static boolean hasXerialHeader(ByteBuffer input) {
    return input.remaining() >= XERIAL_HEADER_BYTES
        && input.getLong(input.position()) == XERIAL_MAGIC;
  }

  /** The native code checks neither array's bounds, so both lengths are checked here. */
  private static long decompressBlock(ByteBuffer block, ByteArena output, int start, int maxBytes) {
    long byteCount = readBlockSize(block);
    Decompressor.checkSize(output.getSize() + byteCount - start, maxBytes);
    try {
      Snappy.uncompress(
          block.array(),
          block.arrayOffset(),
          block.limit(),
          output.reserve((int) byteCount),
          output.getSize());
    } catch (IOException e) {
      throw Decompressor.createCorruptionException("snappy");
    } catch (SnappyError e) {
      // The host is at fault, not the batch.
      throw new LinkageError("cannot load the native library of Snappy", e);
    }
    output.setSize(output.getSize() + (int) byteCount);
    return byteCount;
  }
}
