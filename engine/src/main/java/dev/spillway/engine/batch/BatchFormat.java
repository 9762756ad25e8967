package dev.spillway.engine.batch;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The header of a Kafka record batch with magic 2. Field offsets count from the batch's start. */
final class BatchFormat {
  static final int BASE_OFFSET = 0;
  static final int LENGTH = 8;
  static final int LEADER_EPOCH = 12;
  static final int MAGIC = 16;
  static final int CHECKSUM = 17;
  static final int ATTRIBUTES = 21;
  static final int LAST_OFFSET_DELTA = 23;
  static final int BASE_TIMESTAMP = 27;
  static final int MAX_TIMESTAMP = 35;
  static final int RECORD_COUNT = 57;
  static final int HEADER_BYTES = 61;

  static final byte MAGIC_VALUE = 2;
  static final int CODEC_MASK = 7;
  static final int CONTROL_FLAG = 0x20;

  static final int CODEC_NONE = 0;
  static final int CODEC_GZIP = 1;
  static final int CODEC_SNAPPY = 2;
  static final int CODEC_LZ4 = 3;
  static final int CODEC_ZSTD = 4;

  private BatchFormat() {}

  /** Returns the checksum of the batch that spans {@code batch} from index 0 to its limit. */
  static int computeChecksum(ByteBuffer batch) {
    CRC32C checksum = new CRC32C();
    checksum.update(batch.slice(ATTRIBUTES, batch.limit() - ATTRIBUTES));
    return (int) checksum.getValue();
  }
}
