package dev.spillway.dataflow.merge;

import dev.spillway.dataflow.admission.TableSize;
import dev.spillway.dataflow.runtime.SpillArea;
import dev.spillway.dataflow.runtime.SpillFile;
import dev.spillway.engine.StateSize;
import dev.spillway.engine.WindowMerger;
import dev.spillway.transport.Scheduler;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves the groups of a {@link MergeTable} to a file, once it is larger than admission allows. Only
 * that table's work may change it. A failed read of the file stops the node, which merges again.
 */
final class MergeSpill {
  /** After the first run, each has this share of the memory limit. */
  private static final int RUN_DIVISOR = 4;

  /** One block of each run is in memory at the end. */
  private static final int BLOCK_DIVISOR = 2048;

  private static final int MAX_BLOCK_BYTES = 1 << 20;

  /** While writes fail, a table may grow to this multiple of its admitted size. */
  private static final int BLOCKING_FACTOR = 2;

  private final SpillArea area;
  private final Scheduler thread;
  private final BooleanSupplier isFileNeeded;
  private @Nullable SpillFile file;
  private StateSize spilledSize = StateSize.ZERO;
  private long spilledKeyCount;
  private volatile boolean isBlocked;

  MergeSpill(SpillArea area, Scheduler thread, BooleanSupplier isFileNeeded) {
    this.area = area;
    this.thread = thread;
    this.isFileNeeded = isFileNeeded;
  }

  /** Thread-safe. */
  boolean isBlocked() {
    return isBlocked;
  }

  /** Adds the runs to the size in memory. A key counts once in each run that has it. */
  TableSize addSpilledSize(StateSize size, long keyCount) {
    return TableSize.forTable(spilledSize.addInput(size), spilledKeyCount + keyCount);
  }

  /** {@code merger} has {@code size} in memory, and is about to merge {@code addedBytes}. */
  void spillIfNeeded(WindowMerger merger, StateSize size, int addedBytes) {
    long keyCount = merger.getKeyCount();
    // The added rows may all have known keys, so they do not start the first run.
    boolean isDue =
        spilledKeyCount == 0
            ? size.totalBytes() > area.getMaxAdmittedBytes()
            : size.totalBytes() + addedBytes > area.getLimitBytes() / RUN_DIVISOR;
    if (!isDue || keyCount == 0) {
      isBlocked = false;
      return;
    }
    if (file == null) {
      file = area.createFile(thread, isFileNeeded);
    }
    SpillFile output = file;
    int blockBytes = Math.clamp(area.getLimitBytes() / BLOCK_DIVISOR, 1, MAX_BLOCK_BYTES);
    boolean isWritten =
        output.tryWrite(
            size.totalBytes(),
            () ->
                merger.spillGroups(
                    blockBytes,
                    bytes -> {
                      SpillFile.Block block = output.appendBlock(bytes);
                      return () -> output.readBlock(block);
                    }));
    if (isWritten) {
      spilledSize = spilledSize.addInput(size);
      spilledKeyCount += keyCount;
    }
    isBlocked = !isWritten && size.totalBytes() > BLOCKING_FACTOR * area.getMaxAdmittedBytes();
  }

  void deleteFile() {
    if (file != null) {
      file.delete();
    }
    file = null;
    spilledSize = StateSize.ZERO;
    spilledKeyCount = 0;
    isBlocked = false;
  }
}
