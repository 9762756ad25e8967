package dev.spillway.systemtest.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A tmpfs, on which writes really fail with ENOSPC. Mounting it needs root. */
public final class SmallDisk implements Closeable {
  private final Path directory;

  private SmallDisk(Path directory) {
    this.directory = directory;
  }

  /** Skips the test if this process may not mount. */
  public static SmallDisk mount(Path directory, long sizeBytes) throws IOException {
    Files.createDirectories(directory);
    assumeTrue(
        runCommand("mount", "-t", "tmpfs", "-o", "size=" + sizeBytes, "tmpfs", directory + "") == 0,
        "mounting a tmpfs needs root");
    return new SmallDisk(directory);
  }

  /** Adds to a file, as another program would, until at most {@code freeBytes} are left. */
  public void fill(long freeBytes) throws IOException {
    byte[] block = new byte[4096];
    try (OutputStream output = new FileOutputStream(getFiller().toFile(), true)) {
      while (directory.toFile().getUsableSpace() > freeBytes) {
        output.write(block);
      }
    } catch (IOException e) {
      // The node has taken the last block.
      assertThat(e).hasMessageContaining("No space left");
    }
  }

  void free() throws IOException {
    Files.delete(getFiller());
  }

  @Override
  public void close() throws IOException {
    assertThat(runCommand("umount", "--lazy", directory.toString())).isZero();
  }

  private Path getFiller() {
    return directory.resolve("filler");
  }

  private static int runCommand(String... command) throws IOException {
    return new ProcessBuilder(command).start().onExit().join().exitValue();
  }
}
