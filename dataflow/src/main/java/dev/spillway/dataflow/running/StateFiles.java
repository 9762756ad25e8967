package dev.spillway.dataflow.running;

import dev.spillway.dataflow.memory.SpillFile;
import dev.spillway.engine.spill.BlockStore;
import java.io.Serial;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The temporary files of one running state. It lasts for days and keeps replacing its blocks, so
 * they go to a series of files, each of which is deleted with its last block. Not thread-safe.
 */
final class StateFiles {
  private final Supplier<SpillFile> fileFactory;
  private final long maxFileBytes;
  private final int blockBytes;
  private @Nullable CountedFile current;

  /** Thrown through the engine when the disk has no space for a block. */
  static final class DiskFullException extends RuntimeException {
    @Serial private static final long serialVersionUID = 1;
  }

  private static final class CountedFile {
    final SpillFile file;
    long writtenBytes;
    int blockCount;

    CountedFile(SpillFile file) {
      this.file = file;
    }
  }

  /** The engine closes it when it no longer needs the block. */
  private static final class StoredBlock implements BlockStore.ReleasableReader {
    private final CountedFile owner;
    private final SpillFile.Block block;
    private boolean isClosed;

    StoredBlock(CountedFile owner, SpillFile.Block block) {
      this.owner = owner;
      this.block = block;
      owner.blockCount++;
    }

    @Override
    public ByteBuffer get() {
      return owner.file.readBlock(block);
    }

    @Override
    public void close() {
      if (!isClosed && --owner.blockCount == 0) {
        owner.file.delete();
      }
      isClosed = true;
    }
  }

  /** The files of {@code fileFactory} must be deleted when the state ends. */
  StateFiles(Supplier<SpillFile> fileFactory, int blockBytes, long maxFileBytes) {
    this.fileFactory = fileFactory;
    this.blockBytes = blockBytes;
    this.maxFileBytes = maxFileBytes;
  }

  BlockStore getStore() {
    return new BlockStore(blockBytes, this::writeBlock);
  }

  private StoredBlock writeBlock(ByteBuffer bytes) {
    if (current == null || current.file.isDeleted() || current.writtenBytes > maxFileBytes) {
      current = new CountedFile(fileFactory.get());
    }
    CountedFile target = current;
    target.writtenBytes += bytes.remaining();
    List<SpillFile.Block> written = new ArrayList<>();
    if (!target.file.tryWrite(() -> written.add(target.file.appendBlock(bytes)))) {
      target.writtenBytes -= bytes.remaining();
      throw new DiskFullException();
    }
    return new StoredBlock(target, written.getFirst());
  }
}
