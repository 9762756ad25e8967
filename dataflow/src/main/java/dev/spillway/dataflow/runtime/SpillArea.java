package dev.spillway.dataflow.runtime;

import dev.spillway.transport.Disk;
import dev.spillway.transport.Scheduler;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's temporary files for committed window state that exceeds its memory limit. Admission
 * keeps new input below that, so ordinary windows have no file. Thread-safe.
 */
public final class SpillArea {
  private static final Logger LOG = LoggerFactory.getLogger(SpillArea.class);

  private final Disk disk;
  private final long reservedDiskBytes;
  private final long limitBytes;
  private final DataflowMetrics metrics;
  private final Map<Integer, Entry> entriesByFileId = new LinkedHashMap<>();
  private int lastFileId;
  private volatile boolean isOverLimit;

  private record Entry(SpillFile file, BooleanSupplier isNeeded) {}

  /** The files leave {@code reservedDiskBytes} free. {@code limitBytes} is the memory limit. */
  public SpillArea(Disk disk, long reservedDiskBytes, long limitBytes, DataflowMetrics metrics) {
    this.disk = disk;
    this.reservedDiskBytes = reservedDiskBytes;
    this.limitBytes = limitBytes;
    this.metrics = metrics;
  }

  /** Deletes the files of an earlier process. Call it before the first {@link #createFile}. */
  public void deleteLeftoverFiles() {
    try {
      for (String name : disk.listFiles()) {
        disk.delete(name);
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete the temporary window state of an earlier process: {}", e.toString());
    }
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Returns the most memory that admitted input takes. Its last batch may pass the limit. */
  public long getMaxAdmittedBytes() {
    return limitBytes + limitBytes / 4;
  }

  /** Notes the memory of this node's combined tables and retained contributions. */
  public void recordContributionBytes(long byteCount) {
    isOverLimit = byteCount > getMaxAdmittedBytes();
  }

  /** Returns whether further contributions should go to files. */
  public boolean isOverLimit() {
    return isOverLimit;
  }

  /**
   * Returns a file that is deleted once {@code isNeeded} returns false on the main loop.
   *
   * @param thread runs all reads of the file, and after them its deletion
   */
  public synchronized SpillFile createFile(Scheduler thread, BooleanSupplier isNeeded) {
    SpillFile file = new SpillFile(++lastFileId, disk, reservedDiskBytes, thread, metrics);
    entriesByFileId.put(file.getId(), new Entry(file, isNeeded));
    return file;
  }

  public synchronized Optional<SpillFile> findFile(int fileId) {
    return Optional.ofNullable(entriesByFileId.get(fileId)).map(Entry::file);
  }

  /** Main loop only. */
  public synchronized void deleteUnneededFiles() {
    for (var iterator = entriesByFileId.values().iterator(); iterator.hasNext(); ) {
      Entry entry = iterator.next();
      if (entry.file.isDeleted() || !entry.isNeeded.getAsBoolean()) {
        iterator.remove();
        entry.file.getThread().execute(entry.file::delete);
      }
    }
  }
}
