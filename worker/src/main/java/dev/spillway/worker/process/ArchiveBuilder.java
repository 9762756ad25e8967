package dev.spillway.worker.process;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;

/** Runs a JVM that writes an archive of classes, and publishes the file only if it is complete. */
public final class ArchiveBuilder {
  private static final long TIMEOUT_SECONDS = 120;

  private ArchiveBuilder() {}

  /** {@code command} must write {@code outputFile}, which then replaces {@code archiveFile}. */
  public static void buildArchive(ProcessBuilder command, Path outputFile, Path archiveFile)
      throws IOException, InterruptedException {
    Process process = command.redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
    try {
      if (!process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw new IOException("the archiving JVM exceeded " + TIMEOUT_SECONDS + " s");
      }
      if (process.exitValue() != 0) {
        throw new IOException("the archiving JVM exited with code " + process.exitValue());
      }
      try (FileChannel output = FileChannel.open(outputFile, StandardOpenOption.READ)) {
        output.force(true);
      }
      Files.move(outputFile, archiveFile, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
      Files.deleteIfExists(outputFile);
    }
  }
}
