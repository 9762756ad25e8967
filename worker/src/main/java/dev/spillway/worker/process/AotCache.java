package dev.spillway.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.spillway.codec.WireWriter;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.worker.TrainingRun;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's ahead-of-time cache for workers: loaded and linked classes, and method profiles. A file
 * is named after the runtime that can use it and the plans on which it was trained.
 */
final class AotCache {
  private static final Logger LOG = LoggerFactory.getLogger(AotCache.class);

  private final Path directory;
  private final String filePrefix;
  private final boolean isSupported;

  AotCache(Path directory, List<Path> classPath, List<String> javaCommand) throws IOException {
    this.directory = directory;
    StringBuilder runtime = new StringBuilder(Runtime.version() + " " + javaCommand);
    for (Path entry : classPath) {
      runtime.append(' ').append(Files.size(entry)).append(Files.getLastModifiedTime(entry));
    }
    filePrefix = "worker-" + getDigest(runtime.toString().getBytes(UTF_8));
    // The JVM refuses to archive classes from a directory.
    isSupported = classPath.stream().allMatch(Files::isRegularFile);
  }

  /** Returns a name that differs between runtimes. */
  String getFilePrefix() {
    return filePrefix;
  }

  /** Returns a cache for this runtime. One trained on other plans is still faster than none. */
  Optional<Path> findFile() throws IOException {
    if (!Files.isDirectory(directory)) {
      return Optional.empty();
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, filePrefix + "-*.aot")) {
      var iterator = files.iterator();
      return iterator.hasNext() ? Optional.of(iterator.next()) : Optional.empty();
    }
  }

  /**
   * Builds the cache for {@code plans} unless it exists, and deletes the other caches.
   *
   * @param createTrainingRun returns the process for a plan file and an output file
   * @return whether a cache was built
   */
  boolean build(List<TablePlan> plans, BiFunction<Path, Path, ProcessBuilder> createTrainingRun)
      throws IOException, InterruptedException {
    byte[] encodedPlans = encodePlans(plans);
    Path cacheFile = getCacheFile(encodedPlans);
    if (!isSupported || (Files.exists(cacheFile) && verifyFile(cacheFile))) {
      return false;
    }
    Path planFile = Files.write(Files.createTempFile(directory, "training", ".plan"), encodedPlans);
    Path outputFile = Path.of(planFile + ".output");
    Path syncedFile = Path.of(planFile + ".synced");
    Path conflictFile = TrainingRun.getConflictFile(planFile);
    try {
      ArchiveBuilder.buildArchive(
          createTrainingRun.apply(planFile, outputFile), outputFile, syncedFile);
      Files.writeString(getChecksumFile(cacheFile), computeChecksum(syncedFile));
      if (Files.exists(conflictFile)) {
        Files.move(conflictFile, TrainingRun.getConflictFile(cacheFile), REPLACE_EXISTING);
      }
      Files.move(syncedFile, cacheFile, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(planFile);
      Files.deleteIfExists(syncedFile);
      Files.deleteIfExists(conflictFile);
      Files.deleteIfExists(Path.of(outputFile + ".config"));
    }
    deleteOtherCaches(cacheFile);
    return true;
  }

  boolean hasFile(List<TablePlan> plans) {
    return Files.exists(getCacheFile(encodePlans(plans)));
  }

  /** Returns whether {@code cacheFile} is intact, and deletes it otherwise. */
  static boolean verifyFile(Path cacheFile) {
    try {
      if (computeChecksum(cacheFile).equals(Files.readString(getChecksumFile(cacheFile)))) {
        return true;
      }
    } catch (IOException e) {
      LOG.debug("Cannot verify {}: {}", cacheFile, e.toString());
    }
    if (cacheFile.toFile().delete()) {
      LOG.warn("Deleted the damaged AOT cache {}", cacheFile);
    }
    return false;
  }

  private static Path getChecksumFile(Path cacheFile) {
    return Path.of(cacheFile + ".crc32c");
  }

  private static String computeChecksum(Path file) throws IOException {
    return Long.toHexString(UnpackedFiles.computeChecksum(file));
  }

  /** Returns why {@code plans} need a process per worker, if their training has shown that. */
  Optional<String> findConflict(List<TablePlan> plans) throws IOException {
    Path file = TrainingRun.getConflictFile(getCacheFile(encodePlans(plans)));
    return Files.exists(file) ? Optional.of(Files.readString(file)) : Optional.empty();
  }

  private static byte[] encodePlans(List<TablePlan> plans) {
    return new WireWriter().writeList(plans, TablePlan::writeTo).toArray();
  }

  private Path getCacheFile(byte[] encodedPlans) {
    return directory.resolve(filePrefix + "-" + getDigest(encodedPlans) + ".aot");
  }

  private void deleteOtherCaches(Path cacheFile) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "worker-*.aot")) {
      for (Path file : files) {
        if (!file.equals(cacheFile)) {
          Files.deleteIfExists(file);
          Files.deleteIfExists(getChecksumFile(file));
          Files.deleteIfExists(TrainingRun.getConflictFile(file));
        }
      }
    }
  }

  private static String getDigest(byte[] content) {
    return Long.toHexString(UUID.nameUUIDFromBytes(content).getLeastSignificantBits());
  }
}
