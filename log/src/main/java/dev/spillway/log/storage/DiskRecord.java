package dev.spillway.log.storage;

import dev.spillway.codec.WireReader;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The unit in which the log writes to disk: a format version, a length, a key, the content's
 * CRC-32C, the header's CRC-32C, and the content. A file is a run of records that ends at the first
 * invalid one.
 *
 * @param bytes the header and the content
 */
public record DiskRecord(ByteBuffer bytes) {
  public static final int HEADER_BYTES = 21;

  private static final int FORMAT_VERSION = 2;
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
  private static Optional<Header> parseHeader(ByteBuffer source, long availableBytes) {
    if (source.remaining() < HEADER_BYTES
        || source.getInt(HEADER_CHECKSUM_OFFSET)
            != computeChecksum(source, 0, HEADER_CHECKSUM_OFFSET)) {
      return Optional.empty();
    }
    new WireReader(source).readVersion("disk record", FORMAT_VERSION);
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

  /**
   * Returns the headers of {@code file} up to the first invalid one, without reading any content.
   */
  static List<Header> readHeaders(DiskFile file) throws IOException {
    List<Header> headers = new ArrayList<>();
    long fileBytes = file.getSize();
    for (long position = 0;
        position + HEADER_BYTES <= fileBytes;
        position += headers.getLast().size()) {
      Optional<Header> header =
          parseHeader(file.read(position, HEADER_BYTES).slice(), fileBytes - position);
      if (header.isEmpty()) {
        break;
      }
      headers.add(header.get());
    }
    return headers;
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
