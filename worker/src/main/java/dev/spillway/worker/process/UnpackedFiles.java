package dev.spillway.worker.process;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * The files that executors load without a check of their own. A damaged one would crash each new
 * executor, which counts against its records. Thread-safe.
 */
final class UnpackedFiles {
  private final List<Entry> entries = new ArrayList<>();

  /** Writes one file atomically, and returns its path, which is the same each time. */
  interface Unpacker {
    Path unpackFile() throws IOException;
  }

  private record Entry(Path file, long checksum, Unpacker unpacker) {
    static Entry create(Unpacker unpacker) throws IOException {
      Path file = unpacker.unpackFile();
      return new Entry(file, computeChecksum(file), unpacker);
    }

    boolean isIntact() {
      try {
        return computeChecksum(file) == checksum;
      } catch (IOException e) {
        return false;
      }
    }
  }

  /** Runs {@code unpacker}, and returns its file. */
  synchronized Path addFile(Unpacker unpacker) throws IOException {
    entries.add(Entry.create(unpacker));
    return entries.getLast().file;
  }

  /** Unpacks the missing and damaged files again. */
  synchronized void repairFiles() throws IOException {
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      if (!entry.isIntact()) {
        Files.createDirectories(entry.file.getParent());
        entries.set(index, Entry.create(entry.unpacker));
      }
    }
  }

  static long computeChecksum(Path file) throws IOException {
    try (var input = new CheckedInputStream(new FileInputStream(file.toFile()), new CRC32C())) {
      input.transferTo(OutputStream.nullOutputStream());
      return input.getChecksum().getValue();
    }
  }
}
