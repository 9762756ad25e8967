package dev.spillway.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Appends values to a growing array. {@link WireReader} reads them back in the same order. */
public final class WireWriter {
  private byte[] bytes;
  private int size;
  private int version;

  public WireWriter() {
    this(128);
  }

  public WireWriter(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  /** Sets what {@link #getVersion} returns. It writes nothing. */
  public WireWriter setVersion(int formatVersion) {
    version = formatVersion;
    return this;
  }

  /**
   * Returns the version that the decoder of this output will get from {@link
   * WireReader#getVersion}. It has no default, so that no writer can ignore the feature level.
   */
  public int getVersion() {
    if (version == 0) {
      throw new IllegalStateException("the encoding depends on a version, but none is set");
    }
    return version;
  }

  public WireWriter writeByte(int value) {
    reserve(1)[size++] = (byte) value;
    return this;
  }

  public WireWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  /** Writes 1 to 5 bytes. A negative {@code value} takes 5. */
  public WireWriter writeVarInt(int value) {
    return writeVarLong(Integer.toUnsignedLong(value));
  }

  /** Writes 1 to 10 bytes. A negative {@code value} takes 10. */
  public WireWriter writeVarLong(long value) {
    byte[] target = reserve(10);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      target[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    target[size++] = (byte) rest;
    return this;
  }

  /** Writes {@code value} in zigzag encoding, which is short for small values of either sign. */
  public WireWriter writeSignedVarLong(long value) {
    return writeVarLong((value << 1) ^ (value >> 63));
  }

  public WireWriter writeInt(int value) {
    return writeByte(value >> 24).writeByte(value >> 16).writeByte(value >> 8).writeByte(value);
  }

  public WireWriter writeLong(long value) {
    return writeInt((int) (value >> Integer.SIZE)).writeInt((int) value);
  }

  public WireWriter writeDouble(double value) {
    return writeLong(Double.doubleToRawLongBits(value));
  }

  public WireWriter writeEnum(Enum<?> value) {
    @SuppressWarnings("EnumOrdinal") // The order of constants is part of each versioned format.
    int ordinal = value.ordinal();
    return writeVarInt(ordinal);
  }

  public WireWriter writeString(String value) {
    return writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes a length and the bytes. */
  public WireWriter writeBytes(byte[] value) {
    return writeBytes(ByteBuffer.wrap(value));
  }

  /** Writes a length and the remaining bytes of {@code value}, whose position does not change. */
  public WireWriter writeBytes(ByteBuffer value) {
    return writeVarInt(value.remaining()).writeRaw(value);
  }

  /** Writes the remaining bytes of {@code value} with no length. Its position does not change. */
  public WireWriter writeRaw(ByteBuffer value) {
    int length = value.remaining();
    value.get(value.position(), reserve(length), size, length);
    size += length;
    return this;
  }

  /** Writes a range of {@code source} with no length. */
  public WireWriter writeRaw(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserve(length), size, length);
    size += length;
    return this;
  }

  /** Writes a count and each element, as in {@code writeList(views, ViewDefinition::writeTo)}. */
  public <T> WireWriter writeList(Collection<T> elements, BiConsumer<T, WireWriter> encoder) {
    writeVarInt(elements.size());
    for (T element : elements) {
      encoder.accept(element, this);
    }
    return this;
  }

  /** Writes a flag and, if it is present, the value. */
  public <T> WireWriter writeOptional(Optional<T> value, BiConsumer<T, WireWriter> encoder) {
    writeBoolean(value.isPresent());
    value.ifPresent(present -> encoder.accept(present, this));
    return this;
  }

  public int size() {
    return size;
  }

  /** Returns the bytes written so far, without a copy. */
  public ByteBuffer toBuffer() {
    return ByteBuffer.wrap(bytes, 0, size).slice();
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  private byte[] reserve(int byteCount) {
    if (bytes.length - size < byteCount) {
      growArray(byteCount);
    }
    return bytes;
  }

  private void growArray(int byteCount) {
    bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, byteCount), bytes.length * 2));
  }
}
