package dev.spillway.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;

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
    FileChannel lockFile =
        FileChannel.open(Files.createDirectories(path).resolve("lock"), CREATE, READ, WRITE);
    try {
      if (!tryLock(lockFile)) {
        throw new IOException("the data directory " + path + " is in use by another process");
      }
      claim(path, lockFile, owner);
      return new DataDirectory(path, lockFile);
    } catch (IOException e) {
      lockFile.close();
      throw e;
    }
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

  /** Content that names no owner is replaced: a damaged lock file must not keep a node down. */
  private static void claim(Path path, FileChannel lockFile, String owner) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(MAX_OWNER_BYTES);
    lockFile.read(buffer, 0);
    String content = UTF_8.decode(buffer.flip()).toString();
    if (!content.matches(OWNER_PREFIX + "[a-z]+( [0-9]+)?\n")) {
      lockFile.truncate(0).write(UTF_8.encode(OWNER_PREFIX + owner + "\n"), 0);
      lockFile.force(false);
      return;
    }
    String previousOwner = content.substring(OWNER_PREFIX.length()).strip();
    if (!previousOwner.equals(owner)) {
      throw new IOException(
          "the data directory " + path + " belongs to " + previousOwner + ", not to " + owner);
    }
  }
}
