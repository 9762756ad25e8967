package dev.spillway.log.storage;

import dev.spillway.codec.Format;
import dev.spillway.codec.WireReader;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.zip.CRC32C;

/**
 * The unit in which the log writes to disk: a format version, a length, a key, the content's
 * CRC-32C, the header's CRC-32C, and the content. A file is a run of records.
 *
 * @param bytes the header and the content
 */
public record DiskRecord(ByteBuffer bytes) {
  public static final int HEADER_BYTES = 21;

  private static final int FORMAT_VERSION = Format.DISK_RECORD.getVersion();
  private static final int LENGTH_OFFSET = 1;
  private static final int KEY_OFFSET = 5;
  private static final int CONTENT_CHECKSUM_OFFSET = 13;
  private static final int HEADER_CHECKSUM_OFFSET = 17;

  /** {@code size} includes the header, and {@code checksum} is that of the content. */
  record Header(long key, int size, int checksum) {}

  /** Copies {@code parts} into a new record. */
  public static DiskRecord create(long key, List<ByteBuffer> parts) {
    int length = 0;
    for (ByteBuffer part : parts) {
      length += part.remaining();
    }
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + length).position(HEADER_BYTES);
    parts.forEach(part -> bytes.put(part.duplicate()));
    bytes
        .flip()
        .put(0, (byte) FORMAT_VERSION)
        .putInt(LENGTH_OFFSET, length)
        .putLong(KEY_OFFSET, key);
    bytes.putInt(CONTENT_CHECKSUM_OFFSET, computeChecksum(bytes, HEADER_BYTES, length));
    bytes.putInt(HEADER_CHECKSUM_OFFSET, computeChecksum(bytes, 0, HEADER_CHECKSUM_OFFSET));
    return new DiskRecord(bytes);
  }

  /**
   * Returns the record that starts at {@code offset}, or nothing if it is torn or damaged.
   *
   * @throws FormatException if an intact record has another format version
   */
  public static Optional<DiskRecord> parse(ByteBuffer source, int offset) {
    ByteBuffer rest = source.slice(source.position() + offset, source.remaining() - offset);
    return parseHeader(rest, rest.remaining())
        .map(header -> new DiskRecord(rest.slice(0, header.size())))
        .filter(DiskRecord::hasIntactContent);
  }

  /** Returns the header at the start of {@code source}, if it is intact and its record fits. */
  static Optional<Header> parseHeader(ByteBuffer source, long availableBytes) {
    if (source.remaining() < HEADER_BYTES || !hasIntactHeader(source, 0)) {
      return Optional.empty();
    }
    Format.DISK_RECORD.readVersion(new WireReader(source));
    int length = source.getInt(LENGTH_OFFSET);
    if (length < 0 || length > availableBytes - HEADER_BYTES) {
      return Optional.empty();
    }
    return Optional.of(
        new Header(
            source.getLong(KEY_OFFSET),
            HEADER_BYTES + length,
            source.getInt(CONTENT_CHECKSUM_OFFSET)));
  }

  /** As {@link #parse}, for the record at {@code position} of {@code file}. */
  public static Optional<DiskRecord> read(DiskFile file, long position) throws IOException {
    long availableBytes = file.getSize() - position;
    Optional<Header> header =
        availableBytes < HEADER_BYTES
            ? Optional.empty()
            : parseHeader(file.read(position, HEADER_BYTES).slice(), availableBytes);
    return header.isEmpty() ? Optional.empty() : parse(file.read(position, header.get().size()), 0);
  }

  /** Returns the records of {@code file} up to the first invalid one. */
  public static List<DiskRecord> readAll(DiskFile file) throws IOException {
    ByteBuffer content = file.read(0, Math.toIntExact(file.getSize()));
    List<DiskRecord> records = new ArrayList<>();
    int offset = 0;
    for (Optional<DiskRecord> next = parse(content, 0);
        next.isPresent();
        next = parse(content, offset)) {
      records.add(next.get());
      offset += next.get().getSize();
    }
    return records;
  }

  /** Returns the first offset with an intact header of this version. */
  static OptionalInt findHeader(ByteBuffer source) {
    ByteBuffer bytes = source.slice();
    for (int offset = 0; offset + HEADER_BYTES <= bytes.limit(); offset++) {
      if (bytes.get(offset) == FORMAT_VERSION && hasIntactHeader(bytes, offset)) {
        return OptionalInt.of(offset);
      }
    }
    return OptionalInt.empty();
  }

  private static boolean hasIntactHeader(ByteBuffer source, int offset) {
    return source.getInt(offset + HEADER_CHECKSUM_OFFSET)
        == computeChecksum(source, offset, HEADER_CHECKSUM_OFFSET);
  }

  private boolean hasIntactContent() {
    return getChecksum() == computeChecksum(bytes, HEADER_BYTES, getSize() - HEADER_BYTES);
  }

  public long getKey() {
    return bytes.getLong(KEY_OFFSET);
  }

  public int getChecksum() {
    return bytes.getInt(CONTENT_CHECKSUM_OFFSET);
  }

  /** Returns the size with the header. */
  public int getSize() {
    return bytes.remaining();
  }

  public ByteBuffer getContent() {
    return bytes.slice(HEADER_BYTES, getSize() - HEADER_BYTES);
  }

  private static int computeChecksum(ByteBuffer source, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(source.slice(offset, length));
    return (int) checksum.getValue();
  }
}
