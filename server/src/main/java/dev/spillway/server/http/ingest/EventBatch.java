package dev.spillway.server.http.ingest;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.spillway.codec.BatchFormat;
import dev.spillway.log.ProducerBatch;
import dev.spillway.server.http.ingest.EventReader.SizeLimitException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * The events of one request as one compressed batch with {@link BatchFormat#LINES_FLAG}.
 *
 * @param digest covers the events only, so a retry may differ in compression or line ends
 */
record EventBatch(ByteBuffer batch, int eventCount, long digest) {
  /**
   * A gzip stream does not state its size, and admission control measures it only up to twice this
   * compression ratio. Beyond that it would reserve far more memory than for our zstd frame.
   */
  private static final int MAX_REUSED_RATIO = 32;

  /** Creating a context costs a small request more than the compression itself. */
  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(1));

  /** What {@link #writeLines} wrote; {@code isVerbatim} is {@link EventReader#isVerbatim}. */
  private record Lines(int count, long byteCount, long digest, boolean isVerbatim) {}

  /**
   * Stores a compressed body of plain lines as it is, and compresses the events of any other body.
   *
   * @param isDeclaredLines whether the content type states that each line is an event
   */
  static EventBatch encode(byte[] body, ContentEncoding encoding, boolean isDeclaredLines)
      throws IOException {
    if (encoding != ContentEncoding.IDENTITY && fitsInBatch(body.length)) {
      Lines lines =
          writeLines(body, encoding, isDeclaredLines, OutputStream.nullOutputStream(), true);
      if (lines.isVerbatim()
          && body.length < lines.byteCount()
          && lines.byteCount() <= (long) MAX_REUSED_RATIO * body.length) {
        return create(lines, encoding.codec, ByteBuffer.wrap(body));
      }
    }
    LineBuffer buffer = new LineBuffer(body.length + 1);
    Lines lines = writeLines(body, encoding, isDeclaredLines, buffer, false);
    return create(lines, BatchFormat.CODEC_ZSTD, buffer.compress());
  }

  /** Turns each event into the key of a deletion. This instance must not be used afterwards. */
  EventBatch convertToDeletions() {
    int attributes = batch.getShort(BatchFormat.ATTRIBUTES) | BatchFormat.KEYS_FLAG;
    batch.putShort(BatchFormat.ATTRIBUTES, (short) attributes);
    batch.putInt(BatchFormat.CHECKSUM, BatchFormat.computeChecksum(batch));
    return new EventBatch(batch, eventCount, ~digest);
  }

  /** With {@code requiresVerbatim}, it stops as soon as the body turns out not to be verbatim. */
  @SuppressWarnings("ByteBufferBackingArray") // EventReader returns buffers at array offset 0
  private static Lines writeLines(
      byte[] body,
      ContentEncoding encoding,
      boolean isDeclaredLines,
      OutputStream target,
      boolean requiresVerbatim)
      throws IOException {
    // Two polynomials make one 64-bit checksum, both computed in hardware.
    CRC32 high = new CRC32();
    CRC32C low = new CRC32C();
    OutputStream output = new CheckedOutputStream(new CheckedOutputStream(target, low), high);
    try (InputStream input = encoding.open(body, IngestApi.MAX_BODY_BYTES)) {
      EventReader reader =
          isDeclaredLines ? EventReader.forLines(input) : EventReader.detectFormat(input);
      int count = 0;
      long byteCount = 0;
      ByteBuffer event;
      while ((reader.isVerbatim() || !requiresVerbatim) && (event = reader.readEvent()) != null) {
        if (count++ == ProducerBatch.MAX_RECORD_COUNT) {
          throw new SizeLimitException("more than " + ProducerBatch.MAX_RECORD_COUNT + " events");
        }
        output.write(event.array(), event.position(), event.remaining());
        output.write('\n');
        byteCount += event.remaining() + 1;
      }
      long digest = (high.getValue() << Integer.SIZE) | low.getValue();
      return new Lines(count, byteCount, digest, reader.isVerbatim());
    }
  }

  private static boolean fitsInBatch(int payloadBytes) {
    return BatchFormat.HEADER_BYTES + payloadBytes <= ProducerBatch.MAX_BYTES;
  }

  private static EventBatch create(Lines lines, int codec, ByteBuffer payload)
      throws SizeLimitException {
    if (!fitsInBatch(payload.remaining())) {
      throw new SizeLimitException(
          "the events exceed " + ProducerBatch.MAX_BYTES + " bytes as stored");
    }
    ByteBuffer batch = ByteBuffer.allocate(BatchFormat.HEADER_BYTES + payload.remaining());
    batch.position(BatchFormat.HEADER_BYTES).put(payload).flip();
    batch.putInt(BatchFormat.LENGTH, batch.limit() - BatchFormat.LEADER_EPOCH);
    batch.put(BatchFormat.MAGIC, BatchFormat.MAGIC_VALUE);
    batch.putShort(BatchFormat.ATTRIBUTES, (short) (BatchFormat.LINES_FLAG | codec));
    batch.putInt(BatchFormat.RECORD_COUNT, lines.count());
    batch.putInt(BatchFormat.CHECKSUM, BatchFormat.computeChecksum(batch));
    return new EventBatch(batch, lines.count(), lines.digest());
  }

  private static final class LineBuffer extends ByteArrayOutputStream {
    LineBuffer(int capacity) {
      super(capacity);
    }

    ByteBuffer compress() {
      byte[] bytes = new byte[(int) Zstd.compressBound(count)];
      int size = COMPRESSOR.get().compressByteArray(bytes, 0, bytes.length, buf, 0, count);
      return ByteBuffer.wrap(bytes, 0, size);
    }
  }
}
