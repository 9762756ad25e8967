package dev.spillway.log.consensus.store;

import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Tells whether a disk could take a Raft log now. */
public final class DiskProbe {
  private static final String FILE_NAME = "write-probe";
  private static final int BYTE_COUNT = 64 << 10;

  private DiskProbe() {}

  /** Writes, syncs and deletes a file. */
  public static boolean isWritable(Disk disk) {
    try {
      try (DiskFile file = disk.open(FILE_NAME)) {
        file.write(0, ByteBuffer.allocate(BYTE_COUNT));
        file.sync();
      } finally {
        disk.delete(FILE_NAME);
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
