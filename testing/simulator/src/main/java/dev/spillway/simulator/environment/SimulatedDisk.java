package dev.spillway.simulator.environment;

import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * A device that outlives the processes that mount it. For an empty disk, create a new one; for an
 * old disk, mount an earlier {@link #copyDurableContent}.
 */
public final class SimulatedDisk {
  public static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

  private final RandomGenerator random;

  /** Keyed by directory and name, joined by a slash. */
  private final Map<String, SimulatedFile> files = new TreeMap<>();

  /** Files deleted since the last sync. A power loss may restore them. */
  private final Map<String, SimulatedFile> deletedFiles = new TreeMap<>();

  private Observer observer = new Observer() {};
  private long capacityBytes = DEFAULT_CAPACITY_BYTES;
  private int operationsUntilPowerLoss = -1;
  private Predicate<String> isUnreadable = _ -> false;
  private int openFileCount;

  /** Sees what becomes durable and what is deleted. */
  public interface Observer {
    default void onSynced(String path, ByteBuffer bytes) {}

    default void onDeleted(String path) {}
  }

  public SimulatedDisk(RandomGenerator random) {
    this.random = random;
  }

  /** Returns the view that {@code process} has of {@code directory} on this device. */
  public Disk mount(SimulatedProcess process, String directory) {
    operationsUntilPowerLoss = -1;
    process.addExitListener(
        isPowerLoss -> {
          if (isPowerLoss) {
            losePower();
          }
        });
    return new Directory(process, directory + "/");
  }

  /**
   * Cuts the power of the mounting process in the write, sync or delete that follows {@code
   * operationCount} more.
   */
  public void cutPowerAfterOperations(int operationCount) {
    operationsUntilPowerLoss = operationCount;
  }

  public void cancelPowerCut() {
    operationsUntilPowerLoss = -1;
  }

  /** Loses or tears unsynced writes, also those that a killed process left in the page cache. */
  public void losePower() {
    deletedFiles.forEach(
        (path, file) -> {
          if (random.nextBoolean()) {
            files.putIfAbsent(path, file);
          }
        });
    deletedFiles.clear();
    double survivalProbability = random.nextBoolean() ? 0 : random.nextDouble();
    files.values().forEach(file -> file.losePower(random, survivalProbability));
  }

  /** Flips one bit in a random file, if any file has content. */
  public void flipBit() {
    List<SimulatedFile> candidates =
        files.values().stream().filter(file -> file.findContentLength() > 0).toList();
    if (!candidates.isEmpty()) {
      candidates.get(random.nextInt(candidates.size())).flipBit(random);
    }
  }

  /** Flips the lowest bit of the byte at {@code position} of the file at {@code path}. */
  public void flipBit(String path, int position) {
    Objects.requireNonNull(files.get(path), path).flipBit(position, 0);
  }

  /** Makes reads fail for the paths that meet {@code condition}. Their content stays intact. */
  public void setUnreadablePaths(Predicate<String> condition) {
    isUnreadable = condition;
  }

  public List<String> listPaths() {
    return List.copyOf(files.keySet());
  }

  /** Returns the number of handles that were opened and not closed. */
  public int getOpenFileCount() {
    return openFileCount;
  }

  /** Returns a backup of what has been synced. */
  public SimulatedDisk copyDurableContent() {
    SimulatedDisk copy = new SimulatedDisk(random);
    files.forEach((path, file) -> copy.files.put(path, file.copyDurableContent()));
    return copy;
  }

  public void setObserver(Observer observer) {
    this.observer = observer;
  }

  /** A write that would take the used bytes past {@code capacityBytes} fails. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getUsedBytes() {
    long usedBytes = 0;
    for (SimulatedFile file : files.values()) {
      usedBytes += file.getSize();
    }
    return usedBytes;
  }

  private final class Directory implements Disk {
    private final SimulatedProcess process;
    private final String prefix;

    Directory(SimulatedProcess process, String prefix) {
      this.process = process;
      this.prefix = prefix;
    }

    @Override
    public List<String> listFiles() {
      return files.keySet().stream()
          .filter(path -> path.startsWith(prefix))
          .map(path -> path.substring(prefix.length()))
          .toList();
    }

    @Override
    public DiskFile open(String name) {
      checkAlive();
      String path = prefix + name;
      deletedFiles.remove(path);
      openFileCount++;
      return new OpenFile(this, path, files.computeIfAbsent(path, _ -> new SimulatedFile()));
    }

    @Override
    public void delete(String name) {
      beginOperation();
      SimulatedFile file = files.remove(prefix + name);
      if (file != null) {
        deletedFiles.put(prefix + name, file);
        observer.onDeleted(prefix + name);
      }
    }

    @Override
    public long getFreeBytes() {
      return Math.max(0, capacityBytes - getUsedBytes());
    }

    void beginOperation() {
      checkAlive();
      if (operationsUntilPowerLoss >= 0 && operationsUntilPowerLoss-- == 0) {
        process.cutPower();
        checkAlive();
      }
    }

    private void checkAlive() {
      if (!process.isAlive()) {
        throw new ProcessExitError(process);
      }
    }
  }

  private final class OpenFile implements DiskFile {
    private final Directory directory;
    private final String path;
    private final SimulatedFile file;
    private boolean isClosed;

    OpenFile(Directory directory, String path, SimulatedFile file) {
      this.path = path;
      this.directory = directory;
      this.file = file;
    }

    @Override
    public long getSize() throws IOException {
      checkOpen();
      return file.getSize();
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      checkOpen();
      directory.beginOperation();
      long writableBytes = Math.max(0, file.getSize() + directory.getFreeBytes() - position);
      if (source.remaining() > writableBytes) {
        if (writableBytes > 0) {
          file.write((int) position, source.slice(source.position(), (int) writableBytes));
        }
        throw new IOException("No space left on device");
      }
      file.write(Math.toIntExact(position), source);
    }

    @Override
    public ByteBuffer read(long position, int length) throws IOException {
      checkOpen();
      if (isUnreadable.test(path)) {
        throw new IOException("Input/output error");
      }
      return file.read(Math.toIntExact(position), length);
    }

    @Override
    public void sync() throws IOException {
      checkOpen();
      directory.beginOperation();
      file.sync(bytes -> observer.onSynced(path, bytes));
      // The file system's journal commits a deletion with some later sync, not always the next.
      if (!deletedFiles.isEmpty() && random.nextInt(8) == 0) {
        deletedFiles.clear();
      }
    }

    @Override
    public void close() {
      openFileCount -= isClosed ? 0 : 1;
      isClosed = true;
    }

    private void checkOpen() throws IOException {
      if (isClosed) {
        throw new ClosedChannelException();
      }
    }
  }
}
