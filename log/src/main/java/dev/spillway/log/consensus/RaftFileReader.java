package dev.spillway.log.consensus;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.log.storage.RecordScan;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Reads a file of {@link RaftFileStore}, and tells damage from a write that a crash has torn. The
 * key of each record holds its type, and the length of the file that had been synced when it was
 * written. An invalid record is damaged if a later one shows that it had been synced, or if the
 * file is shorter than it was at a sync.
 */
final class RaftFileReader {
  static final int CHECKPOINT = 1;
  static final int ROLE = 2;
  static final int ENTRIES = 3;
  static final int TRUNCATION = 4;

  /** Follows each sync, until the next record overwrites it. */
  static final int SYNC_MARKER = 5;

  /** A sync that does not grow the file needs no file system journal commit. */
  private static final int MAX_PREALLOCATION_BYTES = 256 << 10;

  /**
   * @param intactPrefix the image up to the first invalid record
   * @param damagePosition the position of that record, if it had been synced
   */
  record Content(Optional<RaftImage> intactPrefix, OptionalLong damagePosition) {}

  private RaftFileReader() {}

  static long createKey(int type, long syncedBytes) {
    return syncedBytes << Byte.SIZE | type;
  }

  /** Returns the size of a file of {@code fileBytes} after a write up to {@code endPosition}. */
  static long computeFileBytes(long fileBytes, long endPosition) {
    return endPosition + DiskRecord.HEADER_BYTES > fileBytes
        ? endPosition + Math.min(endPosition, MAX_PREALLOCATION_BYTES)
        : fileBytes;
  }

  /** Holds one record at a time in memory. */
  static Content readFile(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      StoredEntryLoader loader = new StoredEntryLoader();
      Optional<DiskRecord> record = DiskRecord.read(file, 0);
      Optional<RaftImage> image =
          record.isEmpty() ? Optional.empty() : readCheckpoint(disk, record.get(), loader);
      long position = 0;
      long syncedBytes = 0;
      NavigableMap<Long, Long> fileBytesByPosition = new TreeMap<>(Map.of(0L, 0L));
      while (image.isPresent() && record.isPresent()) {
        syncedBytes = record.get().getKey() >>> Byte.SIZE;
        position += record.get().getSize();
        fileBytesByPosition.put(
            position, computeFileBytes(fileBytesByPosition.lastEntry().getValue(), position));
        record = DiskRecord.read(file, position).filter(next -> getType(next) != SYNC_MARKER);
        record.ifPresent(change -> replay(change, image.get(), loader));
      }
      boolean isTruncated =
          file.getSize() < fileBytesByPosition.getOrDefault(syncedBytes, 0L)
              && DiskRecord.read(file, position).isEmpty();
      return new Content(
          image,
          isTruncated || wasSynced(file, position)
              ? OptionalLong.of(position)
              : OptionalLong.empty());
    }
  }

  private static boolean wasSynced(DiskFile file, long position) throws IOException {
    for (long key : RecordScan.listKeysAfter(file, position)) {
      long syncedBytes = key >>> Byte.SIZE;
      // Releases before 0.3.0 wrote no length, so any later record of theirs may follow a sync.
      if (syncedBytes > position || syncedBytes == 0) {
        return true;
      }
    }
    return false;
  }

  private static Optional<RaftImage> readCheckpoint(
      Disk disk, DiskRecord checkpoint, StoredEntryLoader loader) throws IOException {
    WireReader reader = new WireReader(checkpoint.getContent());
    Optional<String> baseName = reader.readOptional(WireReader::readString);
    if (baseName.isEmpty()) {
      return Optional.of(RaftImage.readWithoutBase(Optional.empty(), reader, loader::appendEntry));
    }
    return SnapshotFiles.read(disk, baseName.get())
        .map(base -> RaftImage.readWithoutBase(Optional.of(base), reader, loader::appendEntry));
  }

  private static void replay(DiskRecord record, RaftImage image, StoredEntryLoader loader) {
    WireReader reader = new WireReader(record.getContent());
    switch (getType(record)) {
      case ROLE -> image.readRole(reader);
      case ENTRIES ->
          reader
              .readList(RaftLogCodec::readEntry)
              .forEach(entry -> loader.appendEntry(image, entry));
      case TRUNCATION -> image.truncateFrom(reader.readVarLong());
      default -> throw new FormatException("unknown Raft file record " + getType(record));
    }
  }

  private static int getType(DiskRecord record) {
    return (int) (record.getKey() & 0xff);
  }
}
