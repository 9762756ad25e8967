package dev.spillway.dataflow.memory;

import dev.spillway.codec.WireReader;
import dev.spillway.codec.WireWriter;
import dev.spillway.engine.spill.BlockCompression;
import dev.spillway.engine.spill.BlockStore;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import dev.spillway.transport.Scheduler;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import java.io.IOException;
import java.io.Serial;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A temporary file of compressed blocks. Only the process that wrote it reads it, so it is never
 * synced.
 */
public final class SpillFile {
  private static final Logger LOG = LoggerFactory.getLogger(SpillFile.class);

  private final int id;
  private final String name;
  private final Disk disk;
  private final long minFreeBytes;
  private final Scheduler thread;
  private final CounterDataPoint spilledBytes;
  private @Nullable DiskFile file;
  private long size;

  /** The bytes that the file occupies. It exceeds {@link #size} after a failed write. */
  private long allocatedBytes;

  private volatile long contentBytes;
  private boolean hasLoggedFailure;
  private volatile boolean isDeleted;
  private volatile boolean rejectsWrites;

  /**
   * The position of a block in its file.
   *
   * @param length its size after decompression
   * @param checksum the CRC-32C of its {@code storedLength} bytes
   */
  public record Block(long offset, int storedLength, int length, int checksum) {
    public static Block readFrom(WireReader reader) {
      return new Block(
          reader.readVarLong(), reader.readVarInt(), reader.readVarInt(), reader.readInt());
    }

    public void writeTo(WireWriter writer) {
      writer.writeVarLong(offset).writeVarInt(storedLength).writeVarInt(length).writeInt(checksum);
    }
  }

  SpillFile(int id, Disk disk, long minFreeBytes, Scheduler thread, CounterDataPoint spilledBytes) {
    this.id = id;
    this.disk = disk;
    this.minFreeBytes = minFreeBytes;
    this.thread = thread;
    this.spilledBytes = spilledBytes;
    name = id + ".spill";
  }

  public int getId() {
    return id;
  }

  public Scheduler getThread() {
    return thread;
  }

  /**
   * Runs {@code writer}, which appends blocks. Returns false if the disk has no space or fails. The
   * blocks of that call are then invalid. Calls must not overlap. A failed read of {@code writer}
   * is not caught.
   */
  public boolean tryWrite(Runnable writer) {
    long startSize = size;
    long startContentBytes = contentBytes;
    try {
      writer.run();
      spilledBytes.inc(size - startSize);
      return true;
    } catch (WriteException e) {
      size = startSize;
      contentBytes = startContentBytes;
      if (!hasLoggedFailure && !rejectsWrites) {
        hasLoggedFailure = true;
        LOG.warn(
            "Cannot move window state to the disk, so its window may wait: {}",
            String.valueOf(e.getCause()));
      }
      return false;
    }
  }

  /** Returns a store whose blocks of {@code blockBytes} go to {@link #appendBlock}. */
  public BlockStore createStore(int blockBytes) {
    return new BlockStore(
        blockBytes,
        bytes -> {
          Block block = appendBlock(bytes);
          return () -> readBlock(block);
        });
  }

  /** Only for the writer of {@link #tryWrite}. */
  public synchronized Block appendBlock(ByteBuffer bytes) {
    ByteBuffer stored = BlockCompression.compressBlock(bytes);
    Block block = new Block(size, stored.remaining(), bytes.remaining(), computeChecksum(stored));
    long newSize = size + block.storedLength;
    try {
      if (rejectsWrites) {
        throw new IOException("the file is no longer needed");
      }
      // The directory, whose free space is read below, is created with its first file.
      if (file == null) {
        file = disk.open(name);
      }
      if (newSize > allocatedBytes
          && disk.getFreeBytes() - (newSize - allocatedBytes) < minFreeBytes) {
        throw new IOException("less than " + minFreeBytes + " bytes would remain free");
      }
      file.write(size, stored);
    } catch (IOException e) {
      throw new WriteException(e);
    }
    size = newSize;
    allocatedBytes = Math.max(allocatedBytes, size);
    contentBytes += block.length;
    return block;
  }

  /** Throws {@link UncheckedIOException} if the block is unreadable, damaged or deleted. */
  public synchronized ByteBuffer readBlock(Block block) {
    try {
      if (file == null) {
        throw new IOException("the file is deleted");
      }
      ByteBuffer bytes = file.read(block.offset, block.storedLength);
      if (computeChecksum(bytes) != block.checksum) {
        throw new IOException("the checksum does not match");
      }
      return BlockCompression.decompressBlock(bytes, block.length);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + block + " of the temporary file " + name, e);
    }
  }

  /** Makes a running {@link #tryWrite} and all later ones fail, because no one needs them. */
  public void rejectWrites() {
    rejectsWrites = true;
  }

  /** Idempotent. */
  public synchronized void delete() {
    rejectsWrites = true;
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

  public boolean isDeleted() {
    return isDeleted;
  }

  /** Returns the size of the valid blocks after decompression. */
  long getContentBytes() {
    return contentBytes;
  }

  private static final class WriteException extends RuntimeException {
    @Serial private static final long serialVersionUID = 1;

    WriteException(IOException cause) {
      super(cause);
    }
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }
}
