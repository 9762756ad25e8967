package dev.spillway.dataflow.memory;

import dev.spillway.log.ResultSpace;
import dev.spillway.transport.Disk;
import dev.spillway.transport.Scheduler;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's temporary files, for the window state that its {@link MemoryPool} spills. Thread-safe.
 */
public final class SpillArea {
  private static final Logger LOG = LoggerFactory.getLogger(SpillArea.class);

  private final Disk disk;
  private final long reservedBytes;
  private final CounterDataPoint spilledBytes;
  private final Map<Integer, Entry> entriesByFileId = new LinkedHashMap<>();
  private int lastFileId;

  private record Entry(int tableId, SpillFile file, BooleanSupplier isNeeded) {}

  /**
   * The files leave more than {@code reservedBytes} free, and count their writes in {@code
   * spilledBytes}.
   */
  public SpillArea(Disk disk, long reservedBytes, CounterDataPoint spilledBytes) {
    this.disk = disk;
    this.reservedBytes = reservedBytes;
    this.spilledBytes = spilledBytes;
  }

  /** Deletes the files of an earlier process. Call it before the first {@link #createFile}. */
  public void deleteStaleFiles() {
    try {
      for (String name : disk.listFiles()) {
        disk.delete(name);
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete the temporary window state of an earlier process: {}", e.toString());
    }
  }

  /**
   * Returns a file for state of the input table {@code tableId}. It is deleted once {@code
   * isNeeded} returns false on the main loop.
   *
   * @param thread runs all reads of the file, and after them its deletion
   */
  public SpillFile createFile(int tableId, Scheduler thread, BooleanSupplier isNeeded) {
    return createFile(tableId, thread, isNeeded, ResultSpace.getMinFreeBytes(reservedBytes));
  }

  /** As {@link #createFile}, for state that expires only if it can be written. */
  public SpillFile createExpiringFile(int tableId, Scheduler thread, BooleanSupplier isNeeded) {
    return createFile(
        tableId, thread, isNeeded, ResultSpace.getMinFreeBytesForExpiry(reservedBytes));
  }

  private synchronized SpillFile createFile(
      int tableId, Scheduler thread, BooleanSupplier isNeeded, long minFreeBytes) {
    SpillFile file = new SpillFile(++lastFileId, disk, minFreeBytes, thread, spilledBytes);
    entriesByFileId.put(file.getId(), new Entry(tableId, file, isNeeded));
    return file;
  }

  public synchronized Optional<SpillFile> findFile(int fileId) {
    return Optional.ofNullable(entriesByFileId.get(fileId)).map(Entry::file);
  }

  /** Adds the size of the files of each input table to {@code usage}. */
  public synchronized void addUsage(MemoryUsage usage) {
    for (Entry entry : entriesByFileId.values()) {
      usage.addSpilledBytes(entry.tableId, entry.file.getContentBytes());
    }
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
