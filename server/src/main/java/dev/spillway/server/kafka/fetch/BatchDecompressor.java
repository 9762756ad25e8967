package dev.spillway.server.kafka.fetch;

import dev.spillway.codec.BatchFormat;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/** Rewrites stored result batches without compression, for clients that lack zstd. */
final class BatchDecompressor {
  private BatchDecompressor() {}

  /** Converts whole batches until the output reaches {@code maxBytes}; always at least one. */
  static ByteBuffer decompress(ByteBuffer batches, int maxBytes) {
    ByteBuffer source = batches.slice();
    var output = new ByteBufferOutputStream(source.remaining());
    int sourceIndex = 0;
    for (var batch : MemoryRecords.readableRecords(source).batches()) {
      int startIndex = output.position();
      output.write(source.slice(sourceIndex, BatchFormat.HEADER_BYTES));
      sourceIndex += batch.sizeInBytes();
      try (InputStream records =
          ((DefaultRecordBatch) batch).recordInputStream(BufferSupplier.NO_CACHING)) {
        output.write(records.readAllBytes());
      } catch (IOException e) {
        throw new UncheckedIOException("a stored result batch does not decompress", e);
      }
      rewriteHeader(output.buffer().slice(startIndex, output.position() - startIndex));
      if (output.position() >= maxBytes) {
        break;
      }
    }
    return output.buffer().flip();
  }

  private static void rewriteHeader(ByteBuffer batch) {
    int attributes = batch.getShort(BatchFormat.ATTRIBUTES) & ~BatchFormat.CODEC_MASK;
    batch.putInt(BatchFormat.LENGTH, batch.limit() - BatchFormat.LEADER_EPOCH);
    batch.putShort(BatchFormat.ATTRIBUTES, (short) attributes);
    batch.putInt(BatchFormat.CHECKSUM, BatchFormat.computeChecksum(batch));
  }
}
