package dev.spillway.codec;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The header of a Kafka record batch with magic 2, in which input and results are stored. Field
 * offsets count from the batch's start.
 */
public final class BatchFormat {
  public static final int BASE_OFFSET = 0;
  public static final int LENGTH = 8;

  /** The length field counts the bytes from here to the end of the batch. */
  public static final int LEADER_EPOCH = 12;

  public static final int MAGIC = 16;
  public static final int CHECKSUM = 17;

  /** The checksum covers the bytes from here to the end of the batch. */
  public static final int ATTRIBUTES = 21;

  public static final int LAST_OFFSET_DELTA = 23;
  public static final int BASE_TIMESTAMP = 27;
  public static final int MAX_TIMESTAMP = 35;
  public static final int PRODUCER_ID = 43;
  public static final int PRODUCER_EPOCH = 51;
  public static final int BASE_SEQUENCE = 53;
  public static final int RECORD_COUNT = 57;
  public static final int HEADER_BYTES = 61;

  public static final byte MAGIC_VALUE = 2;

  /** The bits of the attributes that name the compression codec. */
  public static final int CODEC_MASK = 7;

  public static final int CONTROL_FLAG = 0x20;

  /**
   * An attribute that Kafka does not define: the payload is not records but one value per line. It
   * lets a node store a compressed HTTP body as it is.
   */
  public static final int LINES_FLAG = 0x4000;

  /** With {@link #LINES_FLAG}: each line is the key of a record without a value. */
  public static final int KEYS_FLAG = 0x2000;

  public static final int CODEC_NONE = 0;
  public static final int CODEC_GZIP = 1;
  public static final int CODEC_SNAPPY = 2;
  public static final int CODEC_LZ4 = 3;
  public static final int CODEC_ZSTD = 4;

  private BatchFormat() {}

  /** Returns the checksum of the batch that spans {@code batch} from index 0 to its limit. */
  public static int computeChecksum(ByteBuffer batch) {
    return computeCrc(batch, ATTRIBUTES);
  }

  /** Returns the CRC-32C of the stored records alone, which a renumbering leaves unchanged. */
  public static int computeRecordsCrc(ByteBuffer batch) {
    return computeCrc(batch, HEADER_BYTES);
  }

  private static int computeCrc(ByteBuffer batch, int startIndex) {
    CRC32C crc = new CRC32C();
    crc.update(batch.slice(startIndex, batch.limit() - startIndex));
    return (int) crc.getValue();
  }
}
