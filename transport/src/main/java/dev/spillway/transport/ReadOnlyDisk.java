package dev.spillway.transport;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A directory that is only read. It may be on a read-only file system, or not exist. */
public record ReadOnlyDisk(Path directory) implements Disk {
  @Override
  public List<String> listFiles() throws IOException {
    if (Files.notExists(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public DiskFile open(String name) throws IOException {
    return FileDisk.wrapChannel(FileChannel.open(directory.resolve(name)));
  }

  @Override
  public void delete(String name) throws IOException {
    throw new AccessDeniedException(directory.resolve(name).toString());
  }

  @Override
  public long getFreeBytes() {
    return 0;
  }
}
