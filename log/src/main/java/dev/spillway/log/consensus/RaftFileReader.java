package dev.spillway.log.consensus;

import dev.spillway.codec.FormatException;
import dev.spillway.codec.WireReader;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.log.storage.RecordScan;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Reads a file of {@link RaftFileStore}, and tells damage from a write that a crash has torn. The
 * key of each record holds its type, and the length of the file that had been synced when it was
 * written. An invalid record is damaged if a later one, or the {@link SyncedLength}, shows that it
 * had been synced.
 */
final class RaftFileReader {
  static final int CHECKPOINT = 1;
  static final int ROLE = 2;
  static final int ENTRIES = 3;
  static final int TRUNCATION = 4;

  /**
   * @param intactPrefix the image up to the first invalid record
   * @param damagePosition the position of that record, if it had been synced
   */
  record Content(Optional<RaftImage> intactPrefix, OptionalLong damagePosition) {}

  private RaftFileReader() {}

  static long createKey(int type, long syncedBytes) {
    return syncedBytes << Byte.SIZE | type;
  }

  /** Holds one record at a time in memory. */
  static Content readFile(Disk disk, String name) throws IOException {
    try (DiskFile file = disk.open(name)) {
      StoredEntryLoader loader = new StoredEntryLoader();
      Optional<DiskRecord> record = DiskRecord.read(file, 0);
      Optional<RaftImage> image =
          record.isEmpty() ? Optional.empty() : readCheckpoint(disk, record.get(), loader);
      long position = 0;
      while (image.isPresent() && record.isPresent()) {
        position += record.get().getSize();
        record = DiskRecord.read(file, position);
        record.ifPresent(change -> replay(change, image.get(), loader));
      }
      boolean isDamaged =
          position < SyncedLength.readLength(disk, name) || wasSynced(file, position);
      return new Content(image, isDamaged ? OptionalLong.of(position) : OptionalLong.empty());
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
