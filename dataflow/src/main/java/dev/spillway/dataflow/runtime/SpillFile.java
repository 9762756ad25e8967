package dev.spillway.dataflow.runtime;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import dev.spillway.transport.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A temporary file of blocks. Only the process that wrote it reads it, so it is never synced. */
public final class SpillFile {
  private static final Logger LOG = LoggerFactory.getLogger(SpillFile.class);

  private final int id;
  private final String name;
  private final Disk disk;
  private final long reservedDiskBytes;
  private final Scheduler thread;
  private final DataflowMetrics metrics;
  private @Nullable DiskFile file;
  private long size;
  private boolean hasLoggedFailure;
  private volatile boolean isDeleted;

  /** The position of a block in its file, and its CRC-32C. */
  public record Block(long offset, int length, int checksum) {
    public static Block readFrom(WireReader reader) {
      return new Block(reader.readVarLong(), reader.readVarInt(), reader.readInt());
    }

    public void writeTo(WireWriter writer) {
      writer.writeVarLong(offset).writeVarInt(length).writeInt(checksum);
    }
  }

  SpillFile(int id, Disk disk, long reservedDiskBytes, Scheduler thread, DataflowMetrics metrics) {
    this.id = id;
    this.disk = disk;
    this.reservedDiskBytes = reservedDiskBytes;
    this.thread = thread;
    this.metrics = metrics;
    name = id + ".spill";
  }

  public int getId() {
    return id;
  }

  public Scheduler getThread() {
    return thread;
  }

  /**
   * Runs {@code writer}, which appends about {@code byteCount}. Returns false if the disk has no
   * space or fails. The blocks of that call are then invalid.
   */
  public synchronized boolean tryWrite(long byteCount, Runnable writer) {
    if (isDeleted) {
      return false;
    }
    long startSize = size;
    try {
      if (file == null) {
        file = disk.open(name);
      }
      if (disk.getFreeBytes() - byteCount < reservedDiskBytes) {
        throw new IOException("less than log.reserved-disk-bytes would remain");
      }
      writer.run();
      metrics.spilledBytes.inc(size - startSize);
      return true;
    } catch (IOException | UncheckedIOException e) {
      size = startSize;
      if (!hasLoggedFailure) {
        hasLoggedFailure = true;
        LOG.warn(
            "Cannot move {} bytes of window state to the disk, so its window may wait: {}",
            byteCount,
            e.toString());
      }
      return false;
    }
  }

  /** Only for the writer of {@link #tryWrite}. */
  public synchronized Block appendBlock(ByteBuffer bytes) {
    Block block = new Block(size, bytes.remaining(), computeChecksum(bytes));
    try {
      Objects.requireNonNull(file).write(size, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    size += block.length;
    return block;
  }

  /** Throws {@link UncheckedIOException} if the block is unreadable, damaged or deleted. */
  public synchronized ByteBuffer readBlock(Block block) {
    try {
      if (file == null) {
        throw new IOException("the file is deleted");
      }
      ByteBuffer bytes = file.read(block.offset, block.length);
      if (computeChecksum(bytes) != block.checksum) {
        throw new IOException("the checksum does not match");
      }
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + block + " of the temporary file " + name, e);
    }
  }

  /** Idempotent. */
  public synchronized void delete() {
    isDeleted = true;
    try (DiskFile closing = file) {
      file = null;
      if (closing != null) {
        disk.delete(name);
      }
    } catch (IOException e) {
      LOG.warn("Cannot delete the temporary file {}: {}", name, e.toString());
    }
  }

  boolean isDeleted() {
    return isDeleted;
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }
}
