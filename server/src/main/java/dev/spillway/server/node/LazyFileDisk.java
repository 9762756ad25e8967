package dev.spillway.server.node;

import dev.spillway.transport.Disk;
import dev.spillway.transport.DiskFile;
import dev.spillway.transport.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;

/** A directory that most nodes never need, so its first file creates it. */
final class LazyFileDisk implements Disk {
  private final Path directory;

  LazyFileDisk(Path directory) {
    this.directory = directory;
  }

  @Override
  public List<String> listFiles() throws IOException {
    // A dangling link or a failed lookup can hide a record, so it must throw.
    boolean isAbsent =
        Files.notExists(directory, LinkOption.NOFOLLOW_LINKS) || Files.isRegularFile(directory);
    return isAbsent ? List.of() : new FileDisk(directory).listFiles();
  }

  @Override
  public DiskFile open(String name) throws IOException {
    return new FileDisk(directory).open(name);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }
}
