package dev.spillway.server.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.BatchFormat;
import dev.spillway.engine.batch.RecordValues;
import dev.spillway.log.ProducerBatch;
import dev.spillway.server.FuzzInputs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/**
 * A batch header is rejected with a Kafka error, or read as kafka-clients reads it and accepted by
 * the log. Also a Jazzer target.
 */
public final class ProducedBatchFuzzTest {
  @Test
  void readsMutatedHeadersAsKafkaDoesOrRejectsThem() throws IOException {
    var record = new SimpleRecord(new byte[] {'{', '}'});
    ByteBuffer batch =
        MemoryRecords.withIdempotentRecords(Compression.NONE, 5, (short) 1, 9, record).buffer();
    byte[] seed = new byte[batch.remaining()];
    batch.get(seed);
    FuzzInputs.runMutations(getClass(), List.of(seed), ProducedBatchFuzzTest::fuzzerTestOneInput);
  }

  /** Checks {@code input} as it is, and with a correct length and checksum. */
  public static void fuzzerTestOneInput(byte[] input) {
    ByteBuffer bytes = ByteBuffer.wrap(input.clone());
    checkBatch(bytes);
    if (input.length >= BatchFormat.HEADER_BYTES) {
      bytes.putInt(BatchFormat.LENGTH, input.length - BatchFormat.LEADER_EPOCH);
      bytes.putInt(BatchFormat.CHECKSUM, BatchFormat.computeChecksum(bytes));
      checkBatch(bytes);
    }
  }

  private static void checkBatch(ByteBuffer bytes) {
    ProducedBatch batch;
    try {
      batch = new ProducedBatch(bytes);
    } catch (ApiException e) {
      assertThat(e.getMessage()).isNotBlank();
      return;
    }
    RecordBatch expected = MemoryRecords.readableRecords(bytes.duplicate()).firstBatch();
    expected.ensureValid();
    assertThat(expected.isTransactional() || expected.isControlBatch()).isFalse();
    assertThat(batch.isIdempotent()).isEqualTo(expected.hasProducerId());
    var appended =
        ProducerBatch.forKafka(
            1,
            0,
            batch.getProducerKey(),
            batch.getRecordCount(),
            bytes,
            RecordValues.read(bytes, batch.getRecordCount()));
    assertThat(appended.recordCount()).isEqualTo(expected.countOrNull());
  }
}
