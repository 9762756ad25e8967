package dev.spillway.server.http.ingest;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.spillway.codec.BatchFormat;
import dev.spillway.server.http.protocol.ApiException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The compression of a request body. */
enum ContentEncoding {
  IDENTITY(BatchFormat.CODEC_NONE),
  GZIP(BatchFormat.CODEC_GZIP),
  ZSTD(BatchFormat.CODEC_ZSTD);

  /** A zstd frame declares how much memory its decoder allocates; this caps that at 16 MiB. */
  private static final int MAX_ZSTD_WINDOW_LOG = 24;

  final int codec;

  ContentEncoding(int codec) {
    this.codec = codec;
  }

  static ContentEncoding parse(@Nullable String header) {
    return switch (header == null ? "" : header.toLowerCase(Locale.ROOT)) {
      case "", "identity" -> IDENTITY;
      case "gzip", "x-gzip" -> GZIP;
      case "zstd" -> ZSTD;
      default ->
          throw new ApiException(
              415,
              "unsupported_encoding",
              "Content-Encoding must be gzip or zstd, but is '" + header + "'");
    };
  }

  /** Returns the decompressed body. Reading fails once it has produced {@code maxBytes}. */
  InputStream open(byte[] body, int maxBytes) throws IOException {
    InputStream raw = new ByteArrayInputStream(body);
    return switch (this) {
      case IDENTITY -> raw;
      case GZIP -> new BoundedInputStream(new StrictGzipInputStream(raw), maxBytes);
      case ZSTD ->
          new BoundedInputStream(
              new ZstdInputStreamNoFinalizer(raw, RecyclingBufferPool.INSTANCE)
                  .setLongMax(MAX_ZSTD_WINDOW_LOG),
              maxBytes);
    };
  }

  private static final class BoundedInputStream extends CountingInputStream {
    private final int maxBytes;

    BoundedInputStream(InputStream input, int maxBytes) {
      super(input);
      this.maxBytes = maxBytes;
    }

    @Override
    void countBytes(int count) throws IOException {
      super.countBytes(count);
      if (getByteCount() > maxBytes) {
        throw new EventReader.SizeLimitException(
            "the decompressed body exceeds the limit of " + maxBytes + " bytes");
      }
    }
  }
}
