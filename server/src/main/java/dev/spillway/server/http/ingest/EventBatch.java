package dev.spillway.server.http.ingest;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import dev.spillway.log.ProducerBatch;
import dev.spillway.server.http.ingest.EventReader.SizeLimitException;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The events of one request as one zstd Kafka record batch.
 *
 * @param digest covers the events only, so a retry may differ in compression or line ends
 */
record EventBatch(ByteBuffer batch, int eventCount, long digest) {
  private static final int HEADER_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  /**
   * Kafka's batch builder creates a zstd stream for each batch, which costs a small request more
   * than the compression itself; see journal/http-ingest.md.
   */
  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(1));

  /** {@code expectedBytes} only sizes the first buffer. */
  static EventBatch encode(EventReader reader, int expectedBytes) throws IOException {
    RecordBuffer records = new RecordBuffer(expectedBytes + expectedBytes / 8);
    DataOutputStream output = new DataOutputStream(records);
    int eventCount = 0;
    for (ByteBuffer event = reader.readEvent(); event != null; event = reader.readEvent()) {
      if (eventCount == ProducerBatch.MAX_RECORD_COUNT) {
        throw new SizeLimitException("more than " + ProducerBatch.MAX_RECORD_COUNT + " events");
      }
      DefaultRecord.writeTo(output, eventCount++, 0, null, event, Record.EMPTY_HEADERS);
    }
    return new EventBatch(records.toBatch(eventCount), eventCount, records.computeDigest());
  }

  /** Uncompressed records. Their bytes depend only on the events. */
  private static final class RecordBuffer extends ByteArrayOutputStream {
    RecordBuffer(int capacity) {
      super(capacity);
    }

    /** Two polynomials make one 64-bit checksum, both computed in hardware. */
    long computeDigest() {
      CRC32 high = new CRC32();
      CRC32C low = new CRC32C();
      high.update(buf, 0, count);
      low.update(buf, 0, count);
      return (high.getValue() << Integer.SIZE) | low.getValue();
    }

    ByteBuffer toBatch(int recordCount) throws SizeLimitException {
      int capacity = (int) Zstd.compressBound(count);
      byte[] bytes = new byte[HEADER_BYTES + capacity];
      int size =
          HEADER_BYTES
              + COMPRESSOR.get().compressByteArray(bytes, HEADER_BYTES, capacity, buf, 0, count);
      if (size > ProducerBatch.MAX_BYTES) {
        throw new SizeLimitException(
            "the events exceed " + ProducerBatch.MAX_BYTES + " bytes as stored");
      }
      ByteBuffer batch = ByteBuffer.wrap(Arrays.copyOf(bytes, size));
      DefaultRecordBatch.writeHeader(
          batch.duplicate(),
          /* baseOffset= */ 0,
          /* lastOffsetDelta= */ recordCount - 1,
          size,
          RecordBatch.MAGIC_VALUE_V2,
          CompressionType.ZSTD,
          TimestampType.CREATE_TIME,
          /* baseTimestamp= */ 0,
          /* maxTimestamp= */ 0,
          RecordBatch.NO_PRODUCER_ID,
          RecordBatch.NO_PRODUCER_EPOCH,
          RecordBatch.NO_SEQUENCE,
          /* isTransactional= */ false,
          /* isControlBatch= */ false,
          /* isDeleteHorizonSet= */ false,
          RecordBatch.NO_PARTITION_LEADER_EPOCH,
          recordCount);
      return batch;
    }
  }
}
