package dev.spillway.server.kafka.wire;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Byte offsets in the header of a Kafka record batch (magic 2). */
public final class BatchLayout {
  public static final int LENGTH = 8;

  /** The length field counts the bytes from here to the end of the batch. */
  public static final int LEADER_EPOCH = 12;

  public static final int MAGIC = 16;
  public static final int CRC = 17;

  /** The checksum covers the bytes from here to the end of the batch. */
  public static final int ATTRIBUTES = 21;

  public static final int LAST_OFFSET_DELTA = 23;
  public static final int BASE_TIMESTAMP = 27;
  public static final int MAX_TIMESTAMP = 35;
  public static final int PRODUCER_ID = 43;
  public static final int PRODUCER_EPOCH = 51;
  public static final int BASE_SEQUENCE = 53;
  public static final int RECORD_COUNT = 57;
  public static final int RECORDS = 61;

  /** The bits of the attributes that name the compression codec. */
  public static final int CODEC_MASK = 0x07;

  private BatchLayout() {}

  /** Returns the CRC-32C of the bytes from {@code startIndex} to the limit of a heap buffer. */
  public static int computeCrc(ByteBuffer batch, int startIndex) {
    var crc = new CRC32C();
    crc.update(batch.array(), batch.arrayOffset() + startIndex, batch.limit() - startIndex);
    return (int) crc.getValue();
  }
}
