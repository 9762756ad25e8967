package dev.spillway.log.storage;

import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One file of chunk records. Its {@link SegmentLog} guards the counters, and this object the file.
 * The file stays open only while it is being written.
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

  /** The file may hold records that are not indexed, so it must be kept. */
  boolean isScanIncomplete;

  /** A read has failed, so the file's blocks are not reused. */
  boolean hasFailed;

  Segment(Disk disk, String name) {
    this.disk = disk;
    this.name = name;
  }

  String getName() {
    return name;
  }

  /** Returns a handle that the caller must close. */
  synchronized DiskFile openFile() throws IOException {
    if (isDeleted) {
      throw new IOException("segment " + name + " is deleted");
    }
    return disk.open(name);
  }

  /** Returns the writer's handle, which stays open until {@link #closeWriterFile}. */
  synchronized DiskFile getWriterFile() throws IOException {
    if (file == null) {
      file = openFile();
    }
    return file;
  }

  synchronized void closeWriterFile() throws IOException {
    DiskFile closed = file;
    file = null;
    if (closed != null) {
      closed.close();
    }
  }

  synchronized void delete() throws IOException {
    isDeleted = true;
    closeWriterFile();
    disk.delete(name);
  }
}
