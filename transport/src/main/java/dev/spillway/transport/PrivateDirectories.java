package dev.spillway.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Directories whose content other local users must not read. */
public final class PrivateDirectories {
  private PrivateDirectories() {}

  /** Creates {@code directory} if needed, leaves access to its owner only, and returns it. */
  public static Path createDirectory(Path directory) throws IOException {
    Set<PosixFilePermission> permissions =
        Files.getPosixFilePermissions(Files.createDirectories(directory));
    if (permissions.retainAll(PosixFilePermissions.fromString("rwx------"))) {
      Files.setPosixFilePermissions(directory, permissions);
    }
    return directory;
  }
}
