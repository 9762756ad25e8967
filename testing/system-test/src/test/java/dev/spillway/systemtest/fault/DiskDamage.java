package dev.spillway.systemtest.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** What can happen to the data directory of a stopped node. */
final class DiskDamage {
  private DiskDamage() {}

  static void deleteFiles(Path directory) throws IOException {
    for (Path file : listFiles(directory)) {
      Files.delete(file);
    }
  }

  /** Cuts every file short, and ends it with half of a write that never completed. */
  static void tearFiles(Path directory, Random random) throws IOException {
    for (Path path : listFiles(directory)) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        file.setLength((long) (findContentLength(path) * random.nextDouble(0.5, 1)));
        file.seek(file.length());
        byte[] garbage = new byte[100];
        random.nextBytes(garbage);
        file.write(garbage);
      }
    }
  }

  /** Flips {@code bitCount} bits of every file, in place. The node may be paused instead. */
  static void flipBits(Path directory, int bitCount, Random random) throws IOException {
    for (Path path : listFiles(directory)) {
      int length = findContentLength(path);
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        for (int index = 0; index < bitCount && length > 0; index++) {
          int position = random.nextInt(length);
          file.seek(position);
          int value = file.read();
          file.seek(position);
          file.write(value ^ (1 << random.nextInt(Byte.SIZE)));
        }
      }
    }
  }

  /** Leaves out preallocated zeros, where damage would have no effect. */
  private static int findContentLength(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int length = bytes.length;
    while (length > 0 && bytes[length - 1] == 0) {
      length--;
    }
    return length;
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      List<Path> files = paths.filter(Files::isRegularFile).sorted().toList();
      assertThat(files).as("files in %s", directory).isNotEmpty();
      return files;
    }
  }
}
