package dev.spillway.engine.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.BatchFormat;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.engine.vector.DataException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Checks that any payload is either read within its bounds or rejected with a DataException, that
 * the verdict does not depend on the range, and that {@link DecompressedSize}, which runs on a
 * node, bounds it without throwing. Also a Jazzer target (see docs/development.md).
 */
public final class BatchFuzzTarget {
  private static final ByteArena ARENA = new ByteArena(0);

  private BatchFuzzTarget() {}

  /** The input is the codec, the declared count and the payload. The header is made valid. */
  public static void fuzzerTestOneInput(byte[] input) {
    if (input.length >= 2) {
      checkPayload(input[0] & 7, input[1] & 0xFF, Arrays.copyOfRange(input, 2, input.length));
    }
  }

  /** Returns the reason for the rejection, or an empty string. */
  static String checkPayload(int codec, int declaredCount, byte[] payload) {
    ByteBuffer batch = createBatch(codec, payload);
    String verdict = readOutcome(batch, declaredCount, 0);
    assertThat(readOutcome(batch, declaredCount, declaredCount / 2)).isEqualTo(verdict);
    return verdict;
  }

  static ByteBuffer createBatch(int codec, byte[] payload) {
    ByteBuffer batch = ByteBuffer.allocate(BatchFormat.HEADER_BYTES + payload.length);
    batch.put(BatchFormat.HEADER_BYTES, payload);
    batch.putInt(BatchFormat.LENGTH, batch.limit() - BatchFormat.LEADER_EPOCH);
    batch.put(BatchFormat.MAGIC, BatchFormat.MAGIC_VALUE);
    batch.putShort(BatchFormat.ATTRIBUTES, (short) codec);
    return batch.putInt(BatchFormat.CHECKSUM, BatchFormat.computeChecksum(batch));
  }

  private static String readOutcome(ByteBuffer batch, int declaredCount, int firstRecord) {
    long maxBytes = DecompressedSize.readFormatBound(batch);
    int start = firstRecord % 7;
    ARENA.reserve(start);
    ARENA.setSize(start);
    RecordBatchReader reader = new RecordBatchReader(ARENA);
    try {
      reader.read(batch, declaredCount, firstRecord, declaredCount - firstRecord);
    } catch (DataException e) {
      assertThat(ARENA.getSize()).isEqualTo(start);
      return e.getReason();
    }
    assertThat((long) ARENA.getSize() - start).isLessThanOrEqualTo(maxBytes);
    for (int index = 0; index < declaredCount - firstRecord; index++) {
      long value = reader.getValue(index);
      if (value != RecordBatchReader.NULL_VALUE) {
        assertThat(ByteArena.getOffset(value))
            .isBetween(start, ARENA.getSize() - ByteArena.getLength(value));
      }
    }
    return "";
  }
}
