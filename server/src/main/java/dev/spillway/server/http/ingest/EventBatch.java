package dev.spillway.server.http.ingest;

import dev.spillway.log.ProducerBatch;
import dev.spillway.server.http.ingest.EventReader.SizeLimitException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;

/**
 * The events of one request as one zstd Kafka record batch.
 *
 * @param digest covers the events only, so a retry may differ in compression or line ends
 */
record EventBatch(ByteBuffer batch, int eventCount, long digest) {
  private static final Compression COMPRESSION = Compression.zstd().level(1).build();

  static EventBatch encode(EventReader reader) throws IOException {
    // Two polynomials make one 64-bit checksum, both computed in hardware.
    CRC32 highChecksum = new CRC32();
    CRC32C lowChecksum = new CRC32C();
    int eventCount = 0;
    try (MemoryRecordsBuilder builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1024), COMPRESSION, TimestampType.CREATE_TIME, 0)) {
      for (ByteBuffer event = reader.readEvent(); event != null; event = reader.readEvent()) {
        if (++eventCount > ProducerBatch.MAX_RECORD_COUNT) {
          throw new SizeLimitException("more than " + ProducerBatch.MAX_RECORD_COUNT + " events");
        }
        highChecksum.update(event.duplicate());
        highChecksum.update('\n');
        lowChecksum.update(event.duplicate());
        lowChecksum.update('\n');
        builder.append(0, null, event);
      }
      ByteBuffer batch = builder.build().buffer();
      if (batch.remaining() > ProducerBatch.MAX_BYTES) {
        throw new SizeLimitException(
            "the events exceed " + ProducerBatch.MAX_BYTES + " bytes as stored");
      }
      return new EventBatch(
          batch, eventCount, highChecksum.getValue() << 32 | lowChecksum.getValue());
    }
  }
}
