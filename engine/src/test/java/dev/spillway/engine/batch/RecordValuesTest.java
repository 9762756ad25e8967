package dev.spillway.engine.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class RecordValuesTest {
  @Test
  void checksumTellsTombstonesOfDifferentKeysApart() {
    assertThat(computeChecksum("7"))
        .isEqualTo(computeChecksum("7"))
        .isNotEqualTo(computeChecksum("8"));
  }

  private static int computeChecksum(String key) {
    SimpleRecord tombstone = new SimpleRecord(key.getBytes(StandardCharsets.UTF_8), null);
    ByteBuffer batch = MemoryRecords.withRecords(Compression.NONE, tombstone).buffer();
    return RecordValues.read(batch, 1).orElseThrow().checksum();
  }
}
