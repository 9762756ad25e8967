package dev.spillway.log.consensus.store;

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
  static final int ROLE = 2;
  static final int ENTRIES = 3;
  static final int TRUNCATION = 4;

  /** An image without its entries, and its last index. Before 0.4.0, type 1 held a whole image. */
  static final int CHECKPOINT = 5;

  /** As {@link #ENTRIES}, but written before the file's first sync. */
  static final int CHECKPOINT_ENTRIES = 6;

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
      Optional<RaftImage> image = Optional.empty();
      long checkpointIndex = 0;
      if (record.isPresent()) {
        WireReader reader = new WireReader(record.get().getContent());
        image = readCheckpoint(disk, reader, loader);
        if (image.isPresent() && getType(record.get().getKey()) == CHECKPOINT) {
          checkpointIndex = reader.readVarLong();
        }
      }
      boolean isCheckpointComplete = false;
      long position = 0;
      while (image.isPresent() && record.isPresent()) {
        position += record.get().getSize();
        isCheckpointComplete |= image.get().getLastPosition().index() >= checkpointIndex;
        record = DiskRecord.read(file, position);
        if (record.isPresent()) {
          replay(record.get(), image.get(), loader);
        }
      }
      boolean isDamaged =
          position < SyncedLength.readLength(disk, name) || wasSynced(file, position);
      return isDamaged
          ? new Content(image, OptionalLong.of(position))
          : new Content(isCheckpointComplete ? image : Optional.empty(), OptionalLong.empty());
    }
  }

  private static boolean wasSynced(DiskFile file, long position) throws IOException {
    for (long key : RecordScan.listKeysAfter(file, position)) {
      long syncedBytes = key >>> Byte.SIZE;
      // Releases before 0.3.0 wrote no length, so any later record of theirs may follow a sync.
      if (syncedBytes > position || (syncedBytes == 0 && getType(key) != CHECKPOINT_ENTRIES)) {
        return true;
      }
    }
    return false;
  }

  private static Optional<RaftImage> readCheckpoint(
      Disk disk, WireReader reader, StoredEntryLoader loader) throws IOException {
    Optional<String> baseName = reader.readOptional(WireReader::readString);
    if (baseName.isEmpty()) {
      return Optional.of(RaftImage.readWithoutBase(Optional.empty(), reader, loader::appendEntry));
    }
    return SnapshotFiles.read(disk, baseName.get())
        .map(base -> RaftImage.readWithoutBase(Optional.of(base), reader, loader::appendEntry));
  }

  private static void replay(DiskRecord record, RaftImage image, StoredEntryLoader loader) {
    WireReader reader = new WireReader(record.getContent());
    int type = getType(record.getKey());
    switch (type) {
      case ROLE -> image.readRole(reader);
      case ENTRIES, CHECKPOINT_ENTRIES ->
          reader
              .readList(RaftLogCodec::readEntry)
              .forEach(entry -> loader.appendEntry(image, entry));
      case TRUNCATION -> image.truncateFrom(reader.readVarLong());
      default -> throw new FormatException("unknown Raft file record " + type);
    }
  }

  private static int getType(long key) {
    return (int) (key & 0xff);
  }
}
