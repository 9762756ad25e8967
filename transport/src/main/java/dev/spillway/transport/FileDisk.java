package dev.spillway.transport;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** A {@link Disk} on a directory of the file system. */
public final class FileDisk implements Disk {
  private final Path directory;

  /** Creates {@code directory} if it does not exist. */
  public FileDisk(Path directory) throws IOException {
    this.directory = PrivateDirectories.createDirectory(directory).toRealPath();
    DurableFiles.syncDirectory(this.directory.resolve(".."));
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }

  @Override
  public DiskFile open(String name) throws IOException {
    FileChannel channel =
        FileChannel.open(
            directory.resolve(name),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE);
    try {
      if (channel.size() == 0) {
        DurableFiles.syncDirectory(directory);
      }
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    return new ChannelFile(channel);
  }

  /** Returns a file that takes over {@code channel}. */
  public static DiskFile wrapChannel(FileChannel channel) {
    return new ChannelFile(channel);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public long getFreeBytes() {
    return directory.toFile().getUsableSpace();
  }

  private record ChannelFile(FileChannel channel) implements DiskFile {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
      ByteBuffer rest = source.slice();
      while (rest.hasRemaining()) {
        channel.write(rest, position + rest.position());
      }
    }

    @Override
    public ByteBuffer read(long position, int length) throws IOException {
      ByteBuffer target = ByteBuffer.allocate(length);
      while (target.hasRemaining()) {
        if (channel.read(target, position + target.position()) < 0) {
          throw new EOFException("file ends before position " + (position + length));
        }
      }
      return target.flip();
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
