package dev.spillway.transport;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Changes of directories that survive a power loss once the call returns. */
public final class DurableFiles {
  private DurableFiles() {}

  /**
   * Creates {@code directory} and its missing ancestors, and returns it. An existing directory may
   * be seconds old, so its parent is synced too, unless that is read-only or unreadable.
   */
  public static Path createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(parent)) {
      createDirectories(parent);
    }
    Path realParent = Files.createDirectories(directory).toRealPath().getParent();
    if (realParent != null && Files.isReadable(realParent) && Files.isWritable(realParent)) {
      syncDirectory(realParent);
    }
    return directory;
  }

  /** Atomically replaces {@code target} with {@code source}, whose content must be synced. */
  public static void rename(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(target.toAbsolutePath().resolveSibling("."));
  }

  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
