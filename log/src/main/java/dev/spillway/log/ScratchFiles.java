package dev.spillway.log;

import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checksummed records that can be recomputed, and so are never synced. Calls block, and must come
 * from one thread.
 */
public final class ScratchFiles {
  private final Disk disk;

  /** Only the file that was used last stays open. */
  private @Nullable DiskFile lastFile;

  private String lastFileName = "";

  /** The byte range of a record in its file. */
  public record Extent(long position, int length) {}

  public ScratchFiles(Disk disk) {
    this.disk = disk;
  }

  /** Appends the concatenation of {@code parts} as one record to a file, which need not exist. */
  public Extent append(String fileName, ByteBuffer... parts) throws IOException {
    DiskFile file = openFile(fileName);
    long position = file.getSize();
    DiskRecord record = DiskRecord.create(position, List.of(parts));
    file.write(position, record.bytes());
    return new Extent(position, record.getSize());
  }

  /** Returns a record's content, or throws if it is missing or damaged. */
  public ByteBuffer read(String fileName, Extent extent) throws IOException {
    return DiskRecord.parse(openFile(fileName).read(extent.position, extent.length), 0)
        .orElseThrow(() -> new IOException(fileName + " is damaged at position " + extent.position))
        .getContent();
  }

  public void deleteFilesExcept(Set<String> fileNames) throws IOException {
    closeFile();
    for (String fileName : disk.listFiles()) {
      if (!fileNames.contains(fileName)) {
        disk.delete(fileName);
      }
    }
  }

  private DiskFile openFile(String fileName) throws IOException {
    if (lastFile == null || !fileName.equals(lastFileName)) {
      closeFile();
      lastFile = disk.open(fileName);
      lastFileName = fileName;
    }
    return lastFile;
  }

  private void closeFile() throws IOException {
    try (var _ = lastFile) {
      lastFile = null;
    }
  }
}
