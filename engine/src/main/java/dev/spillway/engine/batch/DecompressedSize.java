package dev.spillway.engine.batch;

import dev.spillway.codec.BatchFormat;
import dev.spillway.engine.vector.DataException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Bounds the decompressed size of a record batch by the headers of its codec. It never
 * decompresses.
 */
public final class DecompressedSize {
  /** An executor reads no more than this from one batch. */
  public static final int MAX_BYTES = Decompressor.MAX_BYTES;

  // The highest compression ratios that the formats can express.

  private static final int MAX_LZ4_RATIO = 255;
  private static final int MAX_GZIP_RATIO = 1032;
  private static final int MAX_ZSTD_RATIO = 32_768;

  /** The two identification bytes and the compression method, in little-endian order. */
  private static final int GZIP_MAGIC = 0x088B1F;

  private static final int ZSTD_MAGIC = 0xFD2FB528;
  private static final int ZSTD_BLOCK_HEADER_BYTES = 3;
  private static final int ZSTD_MAX_BLOCK_BYTES = 128 << 10;
  private static final int ZSTD_RLE_BLOCK = 1;
  private static final int ZSTD_COMPRESSED_BLOCK = 2;

  private DecompressedSize() {}

  /** Returns at least the bytes that {@link RecordBatchReader} would read from {@code batch}. */
  public static long readFormatBound(ByteBuffer batch) {
    return batch.remaining() > BatchFormat.HEADER_BYTES
        ? Math.min(
            Decompressor.MAX_BYTES, computeFormatBound(readCodec(batch), slicePayload(batch)))
        : 0;
  }

  /**
   * Returns whether the codec's headers allow {@code batch} to exceed {@link #MAX_BYTES}. A gzip
   * trailer covers only its own member.
   */
  public static boolean mayExceedLimit(ByteBuffer batch) {
    if (readFormatBound(batch) < MAX_BYTES) {
      return false;
    }
    ByteBuffer payload = slicePayload(batch).order(ByteOrder.LITTLE_ENDIAN);
    return switch (readCodec(batch)) {
      case BatchFormat.CODEC_GZIP ->
          // The trailer has the size modulo 2^32.
          (long) MAX_GZIP_RATIO * payload.limit() >= 1L << Integer.SIZE
              || Integer.toUnsignedLong(payload.getInt(payload.limit() - Integer.BYTES)) > MAX_BYTES
              || mayHaveSecondGzipMember(payload);
      case BatchFormat.CODEC_LZ4 -> Lz4Frames.sumBlocks(payload) > MAX_BYTES;
      default -> true;
    };
  }

  private static int readCodec(ByteBuffer batch) {
    return batch.getShort(batch.position() + BatchFormat.ATTRIBUTES) & BatchFormat.CODEC_MASK;
  }

  private static ByteBuffer slicePayload(ByteBuffer batch) {
    return batch.slice(
        batch.position() + BatchFormat.HEADER_BYTES, batch.remaining() - BatchFormat.HEADER_BYTES);
  }

  private static long computeFormatBound(int codec, ByteBuffer payload) {
    long length = payload.remaining();
    return switch (codec) {
      case BatchFormat.CODEC_GZIP -> MAX_GZIP_RATIO * length;
      case BatchFormat.CODEC_SNAPPY -> readSnappySize(payload);
      case BatchFormat.CODEC_LZ4 -> MAX_LZ4_RATIO * length;
      case BatchFormat.CODEC_ZSTD -> sumZstdBlocks(payload.slice().order(ByteOrder.LITTLE_ENDIAN));
      default -> length;
    };
  }

  private static long readSnappySize(ByteBuffer payload) {
    try {
      return SnappyStream.readDeclaredSize(payload.slice());
    } catch (DataException e) {
      // No record of a corrupt batch is read.
      return 0;
    }
  }

  /** Compressed data can contain a member's first bytes too, which only costs a measurement. */
  private static boolean mayHaveSecondGzipMember(ByteBuffer payload) {
    for (int position = 1; position + Integer.BYTES <= payload.limit(); position++) {
      if ((payload.getInt(position) & 0xFFFFFF) == GZIP_MAGIC) {
        return true;
      }
    }
    return false;
  }

  /** Reads the first frame (RFC 8878), and assumes the highest ratio for whatever follows it. */
  private static long sumZstdBlocks(ByteBuffer frame) {
    int length = frame.limit();
    if (length <= Integer.BYTES || frame.getInt(0) != ZSTD_MAGIC) {
      return (long) MAX_ZSTD_RATIO * length;
    }
    int descriptor = frame.get(Integer.BYTES) & 0xFF;
    int singleSegment = descriptor >> 5 & 1;
    int dictionaryIdBytes = (1 << (descriptor & 3)) >> 1;
    int contentSizeBytes = descriptor >> 6 == 0 ? singleSegment : 1 << (descriptor >> 6);
    int position = Integer.BYTES + 2 - singleSegment + dictionaryIdBytes + contentSizeBytes;
    long byteCount = 0;
    boolean isLast = false;
    while (!isLast && position + ZSTD_BLOCK_HEADER_BYTES <= length) {
      // The byte before the header makes this a 4-byte read.
      int header = frame.getInt(position - 1) >>> Byte.SIZE;
      int type = header >> 1 & 3;
      int size = header >> 3;
      isLast = (header & 1) == 1;
      byteCount += type == ZSTD_COMPRESSED_BLOCK ? ZSTD_MAX_BLOCK_BYTES : size;
      position += ZSTD_BLOCK_HEADER_BYTES + (type == ZSTD_RLE_BLOCK ? 1 : size);
    }
    int checksumBytes = (descriptor >> 2 & 1) * Integer.BYTES;
    return byteCount + (long) MAX_ZSTD_RATIO * Math.max(0, length - position - checksumBytes);
  }
}
