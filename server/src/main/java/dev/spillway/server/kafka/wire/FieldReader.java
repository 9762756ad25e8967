package dev.spillway.server.kafka.wire;

import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Counts and limits the fields that a message class parses. Each element of an array has at least
 * one, and becomes objects that are many times its size.
 */
final class FieldReader extends ByteBufferAccessor {
  /** For strings and byte arrays. Record batches are not copied. */
  private static final int MAX_COPIED_BYTES = 4 << 20;

  private final int maxFieldCount;
  private int fieldCount;
  private long copiedBytes;

  FieldReader(ByteBuffer bytes, int maxFieldCount) {
    super(bytes);
    this.maxFieldCount = maxFieldCount;
  }

  int getFieldCount() {
    return fieldCount;
  }

  @Override
  public byte readByte() {
    countField();
    return super.readByte();
  }

  @Override
  public short readShort() {
    countField();
    return super.readShort();
  }

  @Override
  public int readInt() {
    countField();
    return super.readInt();
  }

  @Override
  public long readLong() {
    countField();
    return super.readLong();
  }

  @Override
  public double readDouble() {
    countField();
    return super.readDouble();
  }

  @Override
  public int readUnsignedVarint() {
    countField();
    return super.readUnsignedVarint();
  }

  @Override
  public byte[] readArray(int length) {
    copiedBytes += length;
    if (copiedBytes > MAX_COPIED_BYTES) {
      throw new InvalidRequestException(
          "the names and other strings of a request exceed " + MAX_COPIED_BYTES + " bytes");
    }
    return super.readArray(length);
  }

  private void countField() {
    if (++fieldCount > maxFieldCount) {
      throw new InvalidRequestException(
          "a request has more than %d fields; name fewer topics, partitions or groups"
              .formatted(maxFieldCount));
    }
  }
}
