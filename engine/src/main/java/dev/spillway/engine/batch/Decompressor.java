package dev.spillway.engine.batch;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.spillway.codec.BatchFormat;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Appends the decompressed records of a batch to an arena. Codec libraries load on first use. */
final class Decompressor {
  static final int MAX_BYTES = 64 << 20;

  private static final int MIN_RESERVED_BYTES = 64 << 10;

  /**
   * A native context is costly to create, and an executor has no end of life at which to free it.
   */
  private static final ThreadLocal<ZstdDecompressCtx> ZSTD_CONTEXT =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private Decompressor() {}

  /**
   * Requires an {@code input} with an accessible array, and consumes it.
   *
   * @throws DataException if it is corrupt, or holds more than {@code maxBytes}
   */
  static void decompress(int codec, ByteBuffer input, ByteArena output, int maxBytes) {
    switch (codec) {
      case BatchFormat.CODEC_NONE -> {
        checkSize(input.remaining(), maxBytes);
        output.append(input);
      }
      case BatchFormat.CODEC_GZIP -> decompressGzip(input, output, maxBytes);
      case BatchFormat.CODEC_SNAPPY -> SnappyStream.decompress(input, output, maxBytes);
      case BatchFormat.CODEC_LZ4 -> Lz4Frames.decompress(input, output, maxBytes);
      case BatchFormat.CODEC_ZSTD -> decompressZstd(input, output, maxBytes);
      default -> throw new DataException("batch has unknown compression codec " + codec);
    }
  }

  static void checkSize(long byteCount, int maxBytes) {
    if (byteCount > maxBytes) {
      throw new DataException("batch exceeds " + maxBytes + " bytes when decompressed");
    }
  }

  static DataException createCorruptionException(String codecName) {
    return new DataException("batch does not decompress as " + codecName);
  }

  private static void decompressGzip(ByteBuffer input, ByteArena output, int maxBytes) {
    int start = output.getSize();
    int offset = input.arrayOffset() + input.position();
    var source = new ByteArrayInputStream(input.array(), offset, input.remaining());
    try (InputStream stream = new IterativeGzipInputStream(source)) {
      while (true) {
        byte[] array = output.reserve(MIN_RESERVED_BYTES);
        int byteCount = stream.read(array, output.getSize(), MIN_RESERVED_BYTES);
        if (byteCount < 0) {
          return;
        }
        output.setSize(output.getSize() + byteCount);
        checkSize(output.getSize() - start, maxBytes);
      }
    } catch (IOException e) {
      throw createCorruptionException("gzip");
    }
  }

  /** Streaming producers omit the content size, so the capacity is guessed, then quadrupled. */
  private static void decompressZstd(ByteBuffer input, ByteArena output, int maxBytes) {
    int offset = input.arrayOffset() + input.position();
    long estimatedBytes =
        Math.max(MIN_RESERVED_BYTES + 12L * input.remaining(), output.getFreeBytes());
    while (true) {
      int capacity = (int) Math.min(estimatedBytes, maxBytes);
      byte[] array = output.reserve(capacity);
      try {
        int byteCount =
            ZSTD_CONTEXT
                .get()
                .decompressByteArray(
                    array, output.getSize(), capacity, input.array(), offset, input.remaining());
        output.setSize(output.getSize() + byteCount);
        return;
      } catch (ZstdException e) {
        if (Math.abs(e.getErrorCode()) != Zstd.errDstSizeTooSmall()) {
          throw createCorruptionException("zstd");
        }
        checkSize(capacity + 1L, maxBytes);
        estimatedBytes = 4L * capacity;
      }
    }
  }
}
