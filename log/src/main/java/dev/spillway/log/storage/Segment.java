package dev.spillway.log.storage;

import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One file of chunk records. The counters belong to the main loop, the file to the disk threads.
 */
final class Segment {
  private final Disk disk;
  private final String name;
  private @Nullable DiskFile file;
  private boolean isDeleted;

  /** The size of the records that are indexed or being written. */
  long liveBytes;

  long writePosition;
  long fileBytes;

  Segment(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
  }

  synchronized DiskFile getFile() throws IOException {
    if (isDeleted) {
      throw new IOException("segment " + name + " is deleted");
    }
    if (file == null) {
      file = disk.open(name);
    }
    return file;
  }

  synchronized void delete() throws IOException {
    isDeleted = true;
    if (file != null) {
      file.close();
    }
    disk.delete(name);
  }
}
