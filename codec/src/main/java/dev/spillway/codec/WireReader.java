package dev.spillway.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads what {@link WireWriter} wrote. Malformed input throws {@link FormatException}, and a
 * declared length is checked against the input before anything is allocated for it.
 */
public final class WireReader {
  private final ByteBuffer buffer;

  /** Reads the remaining bytes of {@code source}, whose position does not change. */
  public WireReader(ByteBuffer source) {
    buffer = source.slice();
  }

  public WireReader(byte[] source) {
    buffer = ByteBuffer.wrap(source);
  }

  /** Returns a value from 0 to 255. */
  public int readByte() {
    return require(1).get() & 0xFF;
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
    return require(Integer.BYTES).getInt();
  }

  public long readLong() {
    return require(Long.BYTES).getLong();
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

  /** Reads one byte and throws unless it is {@code expectedVersion}. */
  public void readVersion(String formatName, int expectedVersion) {
    int version = readByte();
    if (version != expectedVersion) {
      throw new FormatException(
          formatName + " has format version " + version + ", expected " + expectedVersion);
    }
  }

  public String readString() {
    return new String(readBytes(), StandardCharsets.UTF_8);
  }

  /** Reads a length and returns a copy of that many bytes. */
  public byte[] readBytes() {
    byte[] value = new byte[readCount()];
    buffer.get(value);
    return value;
  }

  /** Reads a length and returns a view of that many bytes, without a copy. */
  public ByteBuffer readBuffer() {
    return readRaw(readVarInt());
  }

  /** Returns a view of the next {@code length} bytes, without a copy. */
  public ByteBuffer readRaw(int length) {
    ByteBuffer view = require(length).slice(buffer.position(), length);
    buffer.position(buffer.position() + length);
    return view;
  }

  /** Reads the count of a sequence whose elements take at least one byte each. */
  public int readCount() {
    int count = readVarInt();
    require(count);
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
    return buffer.remaining();
  }

  private ByteBuffer require(int byteCount) {
    if (byteCount < 0 || byteCount > buffer.remaining()) {
      throw new FormatException(
          "expected "
              + byteCount
              + " bytes at position "
              + buffer.position()
              + ", but "
              + buffer.remaining()
              + " remain");
    }
    return buffer;
  }
}
