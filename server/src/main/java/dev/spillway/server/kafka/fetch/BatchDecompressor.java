package dev.spillway.server.kafka.fetch;

import dev.spillway.server.kafka.wire.BatchLayout;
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
      output.write(source.slice(sourceIndex, BatchLayout.RECORDS));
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
    int attributes = batch.getShort(BatchLayout.ATTRIBUTES) & ~BatchLayout.CODEC_MASK;
    batch.putInt(BatchLayout.LENGTH, batch.limit() - BatchLayout.LEADER_EPOCH);
    batch.putShort(BatchLayout.ATTRIBUTES, (short) attributes);
    batch.putInt(BatchLayout.CRC, BatchLayout.computeCrc(batch, BatchLayout.ATTRIBUTES));
  }
}
