package dev.spillway.log.consensus.store;

import dev.spillway.log.config.LogEnvironment;
import dev.spillway.log.storage.DiskRecord;
import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that hold the {@link Snapshot#base} of checkpoints. Their names are never reused, so a
 * late write or deletion on the snapshot thread cannot harm a file that is in use.
 */
public final class SnapshotFiles {
  public static final String FILE_PREFIX = "snapshot-";

  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFiles.class);

  private record WrittenFile(String name, ByteBuffer base) {}

  /** Work on the snapshot thread whose failure costs only time or disk space. */
  interface OptionalTask {
    void run() throws IOException;
  }

  private final Disk disk;
  private final Executor snapshotWriter;
  private final Executor consensusLoop;
  private final RandomGenerator random;
  private @Nullable WrittenFile prepared;
  private int cleanUpCount;

  public SnapshotFiles(LogEnvironment environment, RandomGenerator random) {
    this(
        environment.consensusDisk(),
        environment.snapshotWriter(),
        environment.consensusLoop(),
        random);
  }

  public SnapshotFiles(
      Disk disk, Executor snapshotWriter, Executor consensusLoop, RandomGenerator random) {
    this.disk = disk;
    this.snapshotWriter = snapshotWriter;
    this.consensusLoop = consensusLoop;
    this.random = random;
  }

  /** Returns nothing if the file is missing or damaged. */
  public static Optional<ByteBuffer> read(Disk disk, String name) throws IOException {
    if (!disk.listFiles().contains(name)) {
      return Optional.empty();
    }
    try (DiskFile file = disk.open(name)) {
      return DiskRecord.readAll(file).stream().findFirst().map(DiskRecord::getContent);
    }
  }

  /** Writes {@code base} on the snapshot thread, and if that succeeds calls {@code onPrepared}. */
  public void prepare(ByteBuffer base, Runnable onPrepared) {
    WrittenFile file = new WrittenFile(createName(), base);
    int expectedCleanUpCount = cleanUpCount;
    runInBackground(
        () -> {
          write(file);
          consensusLoop.execute(
              () -> {
                if (cleanUpCount == expectedCleanUpCount) {
                  prepared = file;
                  onPrepared.run();
                }
              });
        });
  }

  /** Returns the name of a synced file with {@code base}. Blocks unless that was prepared. */
  @SuppressWarnings("ReferenceEquality") // A comparison of the bytes would block too.
  String store(ByteBuffer base) throws IOException {
    if (prepared != null && prepared.base() == base) {
      return prepared.name();
    }
    WrittenFile file = new WrittenFile(createName(), base);
    write(file);
    return file.name();
  }

  /** Deletes the other files, the ones being prepared included. */
  void deleteAllExcept(Optional<String> keptName) throws IOException {
    cleanUpCount++;
    prepared = null;
    for (String name : disk.listFiles()) {
      if (name.startsWith(FILE_PREFIX) && !keptName.equals(Optional.of(name))) {
        runInBackground(() -> disk.delete(name));
      }
    }
  }

  void runInBackground(OptionalTask task) {
    snapshotWriter.execute(
        () -> {
          try {
            task.run();
          } catch (IOException e) {
            LOGGER.warn("cannot write or delete a Raft snapshot: {}", e.toString());
          }
        });
  }

  private String createName() {
    return FILE_PREFIX + "%016x".formatted(random.nextLong());
  }

  private void write(WrittenFile content) throws IOException {
    try (DiskFile file = disk.open(content.name())) {
      file.write(0, DiskRecord.create(0, List.of(content.base())).bytes());
      file.sync();
    } catch (IOException e) {
      disk.delete(content.name());
      throw e;
    }
  }
}
