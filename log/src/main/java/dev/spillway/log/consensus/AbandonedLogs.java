package dev.spillway.log.consensus;

import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;

/**
 * Keeps the Raft log that a forced recovery replaces, because it may hold commits that are lost.
 */
final class AbandonedLogs {
  private static final String FILE_PREFIX = "abandoned-";

  private AbandonedLogs() {}

  /** Copies each file of {@code disk} to a name that starts with the branch of {@code identity}. */
  static void saveCopy(Disk disk, ClusterIdentity identity) throws IOException {
    for (String name : disk.listFiles()) {
      if (!name.startsWith(FILE_PREFIX)) {
        try (DiskFile source = disk.open(name);
            DiskFile target =
                disk.open(FILE_PREFIX + "%016x-".formatted(identity.branchId()) + name)) {
          target.write(0, source.read(0, Math.toIntExact(source.getSize())));
          target.sync();
        }
      }
    }
  }
}
