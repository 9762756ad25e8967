package dev.spillway.worker.table;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.spillway.engine.mirror.MirrorShard;
import dev.spillway.engine.mirror.MirrorStore;
import dev.spillway.transport.PrivateDirectories;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The files of one follower, one for each shard, in a directory that no later process uses. They
 * are never synced. Only the thread that writes them may use this.
 */
final class MirrorFiles implements MirrorStore {
  private static final String LOCK_FILE = "lock";
  private static final String CREATED_FILE = "created";
  private static final int WRITE_BYTES = 1 << 20;

  private final Path directory;
  private final long minFreeBytes;
  private final Map<Path, Arena> mappings = new HashMap<>();

  /** Shows other processes that the directory is in use. */
  private @Nullable FileChannel lock;

  /** A shard that would leave less than {@code minFreeBytes} of the disk is not created. */
  MirrorFiles(Path directory, long minFreeBytes) {
    this.minFreeBytes = minFreeBytes;
    this.directory = directory;
  }

  static Path getShardFile(Path directory, String name, int shardIndex) {
    return directory.resolve(name.concat(".").concat(Integer.toString(shardIndex)));
  }

  @Override
  public ByteBuffer createShard(String name, int shardIndex, int byteCount) throws IOException {
    lockDirectory();
    if (directory.toFile().getUsableSpace() - byteCount < minFreeBytes) {
      throw new IOException(
          "a file of %d bytes would leave less than %d bytes of the disk free"
              .formatted(byteCount, minFreeBytes));
    }
    Path file = directory.resolve(CREATED_FILE);
    unmapFile(file);
    try (FileChannel channel = FileChannel.open(file, CREATE, TRUNCATE_EXISTING, READ, WRITE)) {
      // On a full disk this fails with an exception. A store into a sparse file would be a SIGBUS.
      ByteBuffer zeros = ByteBuffer.allocate(Math.min(byteCount, WRITE_BYTES));
      while (channel.position() < byteCount) {
        channel.write(
            zeros.clear().limit((int) Math.min(zeros.capacity(), byteCount - channel.position())));
      }
      Arena arena = Arena.ofConfined();
      mappings.put(file, arena);
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena).asByteBuffer();
    }
  }

  @Override
  public void publishShard(String name, int shardIndex) throws IOException {
    Path file = getShardFile(directory, name, shardIndex);
    Path createdFile = directory.resolve(CREATED_FILE);
    // ext4 would write the new file out at once if the rename replaced another.
    Files.deleteIfExists(file);
    Files.move(createdFile, file, StandardCopyOption.ATOMIC_MOVE);
    unmapFile(file);
    mappings.put(file, mappings.remove(createdFile));
  }

  @Override
  public void deleteMirror(String name) {
    deleteFile(directory.resolve(CREATED_FILE));
    for (int index = 0; index < MirrorShard.COUNT; index++) {
      deleteFile(getShardFile(directory, name, index));
    }
  }

  private void deleteFile(Path file) {
    unmapFile(file);
    // A file that remains is deleted with the directory.
    var _ = file.toFile().delete();
  }

  private void unmapFile(Path file) {
    Optional.ofNullable(mappings.remove(file)).ifPresent(Arena::close);
  }

  /** Creates the directory, also after a cleaner of caches has deleted it. */
  private void lockDirectory() throws IOException {
    if (lock != null && Files.exists(directory.resolve(LOCK_FILE))) {
      return;
    }
    if (lock != null) {
      lock.close();
    }
    PrivateDirectories.createDirectory(directory);
    // The lock has its name only once it is held, so that no other process takes it for abandoned.
    Path file = directory.resolve(LOCK_FILE + ".new");
    lock = FileChannel.open(file, CREATE, WRITE);
    var _ = lock.lock();
    Files.move(file, directory.resolve(LOCK_FILE), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns whether a file of a mirror has been deleted by something else. */
  boolean hasLostFile() {
    return mappings.keySet().stream().anyMatch(Files::notExists);
  }

  /** Deletes the directories beside this one whose processes have ended. */
  void deleteAbandonedDirectories() throws IOException {
    Path parent = directory.resolveSibling("");
    if (!Files.isDirectory(parent)) {
      return;
    }
    try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parent)) {
      for (Path sibling : siblings) {
        if (!sibling.equals(directory) && isAbandoned(sibling)) {
          deleteDirectory(sibling);
        }
      }
    }
  }

  private static boolean isAbandoned(Path sibling) {
    try (FileChannel channel = FileChannel.open(sibling.resolve(LOCK_FILE), WRITE)) {
      return channel.tryLock() != null;
    } catch (IOException | OverlappingFileLockException e) {
      return false;
    }
  }

  /** Processes that have mapped its files can still read them. */
  static void deleteDirectory(Path directory) {
    File[] files = directory.toFile().listFiles();
    for (int index = 0; files != null && index < files.length; index++) {
      var _ = files[index].delete();
    }
    var _ = directory.toFile().delete();
  }
}
