package dev.spillway.dataflow.routing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.BatchFormat;
import dev.spillway.dataflow.runtime.Nanos;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** One request of 4 MB whose records take 5 s in all. All times are virtual. */
class LargeBatchTest {
  private static final int RECORD_COUNT = 5_000;

  private final RouterFixture fixture = new RouterFixture(RouterFixture.CONFIG, 1);

  @Test
  void eachTaskCarriesOnlyItsOwnRecords() {
    int batchBytes = submitBatch();

    fixture.assertExactCoverage();

    assertThat(fixture.attemptCount).isGreaterThan(50);
    // The first tasks are cut before the cost is known.
    assertThat(fixture.sentBytes).isLessThan(8L * batchBytes);
  }

  @Test
  void poisonRecordKeepsItsOffset() {
    fixture.poisonByOffset.put(4_321L, FakeExecutor.Poison.EXIT);
    submitBatch();

    fixture.assertExactCoverage();

    assertThat(fixture.deadLetterOffsets.stream()).containsExactly(4_321);
  }

  /** Returns the batch's length. */
  private int submitBatch() {
    byte[] lines = ("x".repeat(799) + "\n").repeat(RECORD_COUNT).getBytes(UTF_8);
    ByteBuffer batch = ByteBuffer.allocate(BatchFormat.HEADER_BYTES + lines.length);
    batch.put(BatchFormat.HEADER_BYTES, lines).put(BatchFormat.MAGIC, BatchFormat.MAGIC_VALUE);
    batch.putInt(BatchFormat.LENGTH, batch.limit() - BatchFormat.LEADER_EPOCH);
    batch.putShort(BatchFormat.ATTRIBUTES, (short) BatchFormat.LINES_FLAG);
    batch.putInt(BatchFormat.CHECKSUM, BatchFormat.computeChecksum(batch));
    fixture.cluster.chunkBytes = batch.array();
    fixture.nanosPerRecord = Nanos.MILLISECOND;
    fixture.runLoad(100, 5_000);
    fixture.sentBytes = 0;
    fixture.submitBatch(RECORD_COUNT, batch.limit());
    return batch.limit();
  }
}
