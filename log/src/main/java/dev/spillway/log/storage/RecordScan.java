package dev.spillway.log.storage;

import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/** Finds the records of one file, also those behind a damaged or unreadable header. */
public final class RecordScan {
  private static final int BLOCK_BYTES = 4096;

  /** Each failed read can block for seconds, so a scan ends after this many. */
  private static final int MAX_FAILURE_COUNT = 32;

  /** What the scan knows of the content of a record. */
  public enum Content {
    INTACT,
    UNVERIFIED,
    UNUSABLE
  }

  /** One record. {@code size} includes its header. */
  public record Entry(ChunkKey key, long position, int size, Content content) {}

  private final List<Entry> entries = new ArrayList<>();
  private final List<IOException> failures = new ArrayList<>();
  private long fileBytes;

  private RecordScan() {}

  /**
   * Blocks on the disk. No record starts past {@code segmentBytes}. The content of those above
   * {@code maxVerifiedBytes} is not read.
   */
  static RecordScan scanSegment(Segment segment, int segmentBytes, int maxVerifiedBytes) {
    RecordScan scan = new RecordScan();
    try (DiskFile file = segment.openFile()) {
      // What a crashed process wrote may not be durable yet.
      file.sync();
      scan.fileBytes = file.getSize();
      scan.readEntries(file, 0, segmentBytes, maxVerifiedBytes);
    } catch (IOException e) {
      scan.failures.add(e);
    }
    return scan;
  }

  /** Returns the keys of the intact headers that start after {@code position}. */
  public static List<Long> listKeysAfter(DiskFile file, long position) throws IOException {
    RecordScan scan = new RecordScan();
    scan.fileBytes = file.getSize();
    scan.readEntries(file, position + 1, Long.MAX_VALUE, 0);
    if (!scan.failures.isEmpty()) {
      throw scan.failures.getFirst();
    }
    return scan.entries.stream().map(entry -> entry.key().chunkId()).toList();
  }

  /** Reads all of {@code file}, and returns the records whose checksums are correct. */
  public static List<Entry> listIntactRecords(DiskFile file) throws IOException {
    RecordScan scan = new RecordScan();
    // What an interrupted process wrote may not be durable yet.
    file.sync();
    scan.fileBytes = file.getSize();
    scan.readEntries(file, 0, Long.MAX_VALUE, Integer.MAX_VALUE);
    return scan.entries.stream().filter(entry -> entry.content() == Content.INTACT).toList();
  }

  List<Entry> getEntries() {
    return entries;
  }

  long getFileBytes() {
    return fileBytes;
  }

  /** Returns an error because of which the segment may hold more than {@link #getEntries}. */
  Optional<IOException> findFailure() {
    return failures.stream().findFirst();
  }

  private void readEntries(
      DiskFile file, long startPosition, long limitPosition, int maxVerifiedBytes) {
    long endPosition = Math.min(limitPosition, fileBytes - DiskRecord.HEADER_BYTES + 1);
    long position = startPosition;
    boolean isSearching = false;
    while (position < endPosition && failures.size() < MAX_FAILURE_COUNT) {
      int offsetCount = isSearching ? (int) Math.min(BLOCK_BYTES, endPosition - position) : 1;
      ByteBuffer block = readBlock(file, position, offsetCount + DiskRecord.HEADER_BYTES - 1);
      // Only the first header can show another format version: later bytes may be user data.
      OptionalInt offset = position == 0 ? OptionalInt.of(0) : DiskRecord.findHeader(block);
      Optional<DiskRecord.Header> header = Optional.empty();
      if (offset.isPresent()) {
        position += offset.getAsInt();
        header =
            DiskRecord.parseHeader(block.position(offset.getAsInt()).slice(), fileBytes - position);
      }
      isSearching = header.isEmpty();
      if (isSearching) {
        position += offset.isPresent() ? 1 : offsetCount;
      } else {
        entries.add(readEntry(file, position, header.get(), maxVerifiedBytes));
        position += header.get().size();
      }
    }
  }

  private static Entry readEntry(
      DiskFile file, long position, DiskRecord.Header header, int maxVerifiedBytes) {
    int size = header.size();
    Content content =
        size > maxVerifiedBytes ? Content.UNVERIFIED : verifyContent(file, position, size);
    return new Entry(new ChunkKey(header.key(), header.checksum()), position, size, content);
  }

  private static Content verifyContent(DiskFile file, long position, int size) {
    try {
      return DiskRecord.parse(file.read(position, size), 0).isPresent()
          ? Content.INTACT
          : Content.UNUSABLE;
    } catch (IOException e) {
      // If the chunk is still needed, repair reads it again and logs the error.
      return Content.UNUSABLE;
    }
  }

  /** Returns an empty buffer if the read fails. */
  private ByteBuffer readBlock(DiskFile file, long position, int length) {
    try {
      return file.read(position, length).slice();
    } catch (IOException e) {
      failures.add(e);
      return ByteBuffer.allocate(0);
    }
  }
}
