package dev.spillway.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads what {@link WireWriter} wrote. Malformed input throws {@link FormatException}, and a
 * declared length is checked against the input before anything is allocated for it.
 */
public final class WireReader {
  private final byte[] bytes;
  private final int start;
  private final int end;
  private int position;
  private int version = Integer.MAX_VALUE;

  /**
   * Reads the remaining bytes of {@code source}, whose position does not change. They are copied
   * unless it has an accessible array.
   */
  public WireReader(ByteBuffer source) {
    ByteBuffer input =
        source.hasArray()
            ? source
            : ByteBuffer.allocate(source.remaining()).put(source.duplicate()).flip();
    bytes = input.array();
    start = input.arrayOffset() + input.position();
    end = start + input.remaining();
    position = start;
  }

  public WireReader(byte[] source) {
    this(ByteBuffer.wrap(source));
  }

  /** Returns a value from 0 to 255. */
  public int readByte() {
    return bytes[consumeBytes(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readVarInt() {
    long value = readVarLong();
    if (value >>> 32 != 0) {
      throw new FormatException("variable-length integer " + value + " exceeds 32 bits");
    }
    return (int) value;
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new FormatException("variable-length integer exceeds 10 bytes");
  }

  public long readSignedVarLong() {
    long encoded = readVarLong();
    return (encoded >>> 1) ^ -(encoded & 1);
  }

  public int readInt() {
    int offset = consumeBytes(Integer.BYTES);
    return bytes[offset] << 24
        | (bytes[offset + 1] & 0xFF) << 16
        | (bytes[offset + 2] & 0xFF) << 8
        | (bytes[offset + 3] & 0xFF);
  }

  public long readLong() {
    return (long) readInt() << Integer.SIZE | Integer.toUnsignedLong(readInt());
  }

  public double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  public <E extends Enum<E>> E readEnum(E[] constants) {
    int ordinal = readVarInt();
    if (ordinal < 0 || ordinal >= constants.length) {
      throw new FormatException(
          "unknown " + constants.getClass().getComponentType().getSimpleName() + " " + ordinal);
    }
    return constants[ordinal];
  }

  /** Runs {@code decoder} with {@link #getVersion} set to {@code formatVersion}. */
  public <T> T readWithVersion(int formatVersion, Function<WireReader, T> decoder) {
    int outerVersion = version;
    version = formatVersion;
    T value = decoder.apply(this);
    version = outerVersion;
    return value;
  }

  /**
   * Returns the version of the innermost {@link #readWithVersion}. Outside of one, the input has
   * the current format, and the version is higher than any other.
   */
  public int getVersion() {
    return version;
  }

  public String readString() {
    return new String(readBytes(), StandardCharsets.UTF_8);
  }

  /** Reads a length and returns a copy of that many bytes. */
  public byte[] readBytes() {
    int offset = consumeBytes(readVarInt());
    return Arrays.copyOfRange(bytes, offset, position);
  }

  /** Reads a length and returns a view of that many bytes, without a copy. */
  public ByteBuffer readBuffer() {
    return readRaw(readVarInt());
  }

  /** Returns a view of the next {@code length} bytes, without a copy. */
  public ByteBuffer readRaw(int length) {
    return ByteBuffer.wrap(bytes, consumeBytes(length), length).slice();
  }

  /** Returns a view of the unread bytes, without consuming them. */
  public ByteBuffer peekRemaining() {
    return ByteBuffer.wrap(bytes, position, remaining()).slice();
  }

  /** Reads the count of a sequence whose elements take at least one byte each. */
  public int readCount() {
    int count = readVarInt();
    checkRemaining(count);
    return count;
  }

  /** Returns an unmodifiable list, as in {@code readList(ViewDefinition::readFrom)}. */
  public <T> List<T> readList(Function<WireReader, T> decoder) {
    List<T> elements = new ArrayList<>();
    for (int count = readCount(); count > 0; count--) {
      elements.add(decoder.apply(this));
    }
    return List.copyOf(elements);
  }

  public <T> Optional<T> readOptional(Function<WireReader, T> decoder) {
    return readBoolean() ? Optional.of(decoder.apply(this)) : Optional.empty();
  }

  public int remaining() {
    return end - position;
  }

  /** Advances by {@code byteCount} and returns the previous position. */
  private int consumeBytes(int byteCount) {
    checkRemaining(byteCount);
    position += byteCount;
    return position - byteCount;
  }

  private void checkRemaining(int byteCount) {
    if (byteCount < 0 || byteCount > end - position) {
      throw createTruncationException(byteCount);
    }
  }

  private FormatException createTruncationException(int byteCount) {
    return new FormatException(
        "expected %d bytes at position %d, but %d remain"
            .formatted(byteCount, position - start, remaining()));
  }
}
