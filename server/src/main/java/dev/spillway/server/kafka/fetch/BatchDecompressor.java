package dev.spillway.server.kafka.fetch;

import dev.spillway.codec.BatchFormat;
import dev.spillway.engine.batch.DecompressedSize;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/** Rewrites stored result batches without compression, for clients that lack zstd. */
final class BatchDecompressor {
  private static final int MIN_MEASURED_BYTES = 1 << 20;

  private BatchDecompressor() {}

  /** Returns at least the size of {@code batch} without compression, or at least 64 MiB. */
  static long readSizeBound(ByteBuffer batch) {
    return BatchFormat.HEADER_BYTES + DecompressedSize.readFormatBound(batch);
  }

  /** Converts the first batch, and the next ones while they surely fit in {@code maxBytes}. */
  static ByteBuffer decompress(ByteBuffer batches, int maxBytes) {
    ByteBuffer source = batches.slice();
    var output = new ByteBufferOutputStream(source.remaining());
    int sourceIndex = 0;
    for (var batch : MemoryRecords.readableRecords(source).batches()) {
      int startIndex = output.position();
      long sizeBound = readSizeBound(source.slice(sourceIndex, batch.sizeInBytes()));
      if (startIndex > 0 && startIndex + sizeBound > maxBytes) {
        break;
      }
      if (batch.sizeInBytes() == BatchFormat.HEADER_BYTES) {
        output.write(createGapMarker(batch.lastOffset()));
      } else {
        if (sizeBound > MIN_MEASURED_BYTES) {
          // A buffer that grows would need twice the memory.
          output.ensureRemaining(
              BatchFormat.HEADER_BYTES + copyRecords(batch, OutputStream.nullOutputStream()));
        }
        output.write(source.slice(sourceIndex, BatchFormat.HEADER_BYTES));
        int length = BatchFormat.HEADER_BYTES + copyRecords(batch, output);
        rewriteHeader(output.buffer().slice(startIndex, length));
      }
      sourceIndex += batch.sizeInBytes();
    }
    return output.buffer().flip();
  }

  private static int copyRecords(RecordBatch batch, OutputStream target) {
    try (InputStream records =
        ((DefaultRecordBatch) batch).recordInputStream(BufferSupplier.NO_CACHING)) {
      return Math.toIntExact(records.transferTo(target));
    } catch (IOException e) {
      throw new UncheckedIOException("a stored result batch does not decompress", e);
    }
  }

  /** kafkajs advances only past records, and hides a control record from the application. */
  static ByteBuffer createGapMarker(long lastOffset) {
    return MemoryRecords.withEndTransactionMarker(
            lastOffset,
            0,
            RecordBatch.NO_PARTITION_LEADER_EPOCH,
            0,
            (short) 0,
            new EndTransactionMarker(ControlRecordType.COMMIT, 0))
        .buffer();
  }

  private static void rewriteHeader(ByteBuffer batch) {
    int attributes = batch.getShort(BatchFormat.ATTRIBUTES) & ~BatchFormat.CODEC_MASK;
    batch.putInt(BatchFormat.LENGTH, batch.limit() - BatchFormat.LEADER_EPOCH);
    batch.putShort(BatchFormat.ATTRIBUTES, (short) attributes);
    batch.putInt(BatchFormat.CHECKSUM, BatchFormat.computeChecksum(batch));
  }
}
