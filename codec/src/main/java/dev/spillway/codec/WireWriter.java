package dev.spillway.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Appends values to a growing array. {@link WireReader} reads them back in the same order. */
public final class WireWriter {
  private ByteBuffer buffer;

  public WireWriter() {
    this(128);
  }

  public WireWriter(int initialCapacity) {
    buffer = ByteBuffer.allocate(initialCapacity);
  }

  public WireWriter writeByte(int value) {
    reserve(1).put((byte) value);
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
    ByteBuffer target = reserve(10);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      target.put((byte) (rest | 0x80));
      rest >>>= 7;
    }
    target.put((byte) rest);
    return this;
  }

  /** Writes {@code value} in zigzag encoding, which is short for small values of either sign. */
  public WireWriter writeSignedVarLong(long value) {
    return writeVarLong((value << 1) ^ (value >> 63));
  }

  public WireWriter writeInt(int value) {
    reserve(Integer.BYTES).putInt(value);
    return this;
  }

  public WireWriter writeLong(long value) {
    reserve(Long.BYTES).putLong(value);
    return this;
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
    reserve(value.remaining()).put(value.duplicate());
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
    return buffer.position();
  }

  /** Returns the bytes written so far, without a copy. */
  public ByteBuffer toBuffer() {
    return buffer.slice(0, buffer.position());
  }

  public byte[] toArray() {
    byte[] copy = new byte[buffer.position()];
    buffer.get(0, copy);
    return copy;
  }

  private ByteBuffer reserve(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int required = Math.addExact(buffer.position(), byteCount);
      buffer = ByteBuffer.allocate(Math.max(required, buffer.capacity() * 2)).put(buffer.flip());
    }
    return buffer;
  }
}
