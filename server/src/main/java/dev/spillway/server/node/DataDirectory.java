package dev.spillway.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.spillway.transport.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Exclusive use of a directory. The lock file also names the directory's owner, so that one node
 * cannot be started on another's data. The operating system releases the lock when the process
 * ends.
 */
public final class DataDirectory implements Closeable {
  private static final String OWNER_PREFIX = "spillway data directory, format 1: ";
  private static final int MAX_OWNER_BYTES = 256;

  private final Path path;
  private final FileChannel lockFile;

  private DataDirectory(Path path, FileChannel lockFile) {
    this.path = path;
    this.lockFile = lockFile;
  }

  /** Creates {@code path} if needed, and claims it for {@code owner}, such as {@code node 3}. */
  public static DataDirectory lock(Path path, String owner) throws IOException {
    DataDirectory directory = lockForAnyOwner(path);
    try {
      Optional<String> previousOwner = directory.findOwner();
      if (previousOwner.isEmpty()) {
        directory.setOwner(owner);
      } else if (!previousOwner.get().equals(owner)) {
        throw new IOException(
            "the data directory %s belongs to %s, not to %s"
                .formatted(path, previousOwner.get(), owner));
      }
      return directory;
    } catch (IOException e) {
      directory.close();
      throw e;
    }
  }

  /** As {@link #lock}, but it neither checks nor changes the owner. */
  public static DataDirectory lockForAnyOwner(Path path) throws IOException {
    FileChannel lockFile =
        FileChannel.open(DurableFiles.createDirectories(path).resolve("lock"), CREATE, READ, WRITE);
    try {
      if (!tryLock(lockFile)) {
        throw new IOException("the data directory " + path + " is in use by another process");
      }
      return new DataDirectory(path, lockFile);
    } catch (IOException e) {
      lockFile.close();
      throw e;
    }
  }

  /** Returns nothing for other content too: a damaged lock file must not keep a node down. */
  public Optional<String> findOwner() throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(MAX_OWNER_BYTES);
    lockFile.read(buffer, 0);
    return Optional.of(UTF_8.decode(buffer.flip()).toString())
        .filter(content -> content.matches(OWNER_PREFIX + "[a-z]+( [0-9]+)?\n"))
        .map(content -> content.substring(OWNER_PREFIX.length()).strip());
  }

  public void setOwner(String owner) throws IOException {
    lockFile.truncate(0).write(UTF_8.encode(OWNER_PREFIX + owner + "\n"), 0);
    lockFile.force(false);
  }

  public Path resolve(String name) {
    return path.resolve(name);
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }

  private static boolean tryLock(FileChannel lockFile) throws IOException {
    try {
      return lockFile.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }
}
