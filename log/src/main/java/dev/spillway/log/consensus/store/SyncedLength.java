package dev.spillway.log.consensus.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.util.List;

/**
 * A file that says how much of the newest Raft file is synced, so that damage to that file's end
 * cannot erase its own evidence. Only a sole voter syncs each change, so for the others it is a
 * lower bound.
 */
final class SyncedLength {
  static final String FILE_NAME = "synced-length";

  private SyncedLength() {}

  static void writeLength(DiskFile file, String raftFileName, long byteCount) throws IOException {
    file.write(0, DiskRecord.create(byteCount, List.of(UTF_8.encode(raftFileName))).bytes());
  }

  /** Returns 0 if no length of {@code raftFileName} is known. */
  static long readLength(Disk disk, String raftFileName) throws IOException {
    if (!disk.listFiles().contains(FILE_NAME)) {
      return 0;
    }
    try (DiskFile file = disk.open(FILE_NAME)) {
      return DiskRecord.read(file, 0)
          .filter(record -> record.getContent().equals(UTF_8.encode(raftFileName)))
          .map(DiskRecord::getKey)
          .orElse(0L);
    }
  }
}
