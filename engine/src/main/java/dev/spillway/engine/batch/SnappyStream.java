package dev.spillway.engine.batch;

import dev.spillway.engine.vector.ByteArena;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.xerial.snappy.Snappy;

/** Snappy as Kafka clients send it: in xerial's block stream (Java), or as one raw block. */
final class SnappyStream {
  /** The bytes {@code 0x82 S N A P P Y 0x00}; two 4-byte version numbers follow. */
  private static final long XERIAL_MAGIC = 0x82534E4150505900L;

  private static final int XERIAL_HEADER_BYTES = 16;

  private SnappyStream() {}

  static void decompress(ByteBuffer input, ByteArena output, int maxBytes) {
    int start = output.getSize();
    try {
      if (!hasXerialHeader(input)) {
        decompressBlock(input, input.remaining(), output, start, maxBytes);
      }
      while (input.hasRemaining()) {
        if (hasXerialHeader(input)) {
          input.position(input.position() + XERIAL_HEADER_BYTES);
        } else {
          int length = input.remaining() < Integer.BYTES ? -1 : input.getInt();
          decompressBlock(input, length, output, start, maxBytes);
        }
      }
    } catch (IOException e) {
      throw Decompressor.createCorruptionException("snappy");
    }
  }

  private static boolean hasXerialHeader(ByteBuffer input) {
    return input.remaining() >= XERIAL_HEADER_BYTES
        && input.getLong(input.position()) == XERIAL_MAGIC;
  }

  /** The native code checks neither array's bounds, so both lengths are checked here. */
  private static void decompressBlock(
      ByteBuffer input, int length, ByteArena output, int start, int maxBytes) throws IOException {
    if (length <= 0 || length > input.remaining()) {
      throw Decompressor.createCorruptionException("snappy");
    }
    int offset = input.arrayOffset() + input.position();
    int byteCount = Snappy.uncompressedLength(input.array(), offset, length);
    Decompressor.checkSize(output.getSize() - start + Integer.toUnsignedLong(byteCount), maxBytes);
    Snappy.uncompress(input.array(), offset, length, output.reserve(byteCount), output.getSize());
    output.setSize(output.getSize() + byteCount);
    input.position(input.position() + length);
  }
}
