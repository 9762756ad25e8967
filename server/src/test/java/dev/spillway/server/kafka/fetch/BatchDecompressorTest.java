package dev.spillway.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.Test;

class BatchDecompressorTest {
  @Test
  void gapBecomesAControlRecordAtItsLastOffset() {
    ByteBuffer gap = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    DefaultRecordBatch.writeEmptyHeader(
        gap, (byte) 2, -1, (short) -1, -1, 5, 90, -1, TimestampType.CREATE_TIME, -1, false, false);

    RecordBatch batch =
        MemoryRecords.readableRecords(BatchDecompressor.decompress(gap.flip(), 1)).firstBatch();

    batch.ensureValid();
    assertThat(batch.isControlBatch()).isTrue();
    assertThat(batch).map(marker -> marker.offset()).containsExactly(90L);
  }
}
