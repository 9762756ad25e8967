package dev.spillway.server.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.spillway.codec.Release;
import dev.spillway.server.config.ConfigurationException;
import dev.spillway.transport.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest feature level that a node has seen, in its data directory. An older release reads it
 * before any other file, whose name or layout it might misunderstand, so this format is final. Its
 * checksum is therefore in a second file.
 */
public final class FeatureLevelFile {
  private static final Logger LOG = LoggerFactory.getLogger(FeatureLevelFile.class);

  private final Path dataDirectory;
  private final Path file;
  private final Path checksumFile;

  public FeatureLevelFile(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    file = dataDirectory.resolve("feature-level");
    checksumFile = dataDirectory.resolve("feature-level.checksum");
  }

  /** Throws {@link ConfigurationException} if the directory needs a newer release than this one. */
  public void checkLevel() throws IOException {
    int level = readLevel();
    if (level > Release.CURRENT.maxLevel()) {
      String reason = Release.CURRENT.findRefusalReason(level).orElseThrow();
      throw new ConfigurationException(
          "the data directory " + dataDirectory + " cannot be used: " + reason);
    }
  }

  /** Blocks on the disk. After a failure, other nodes still refuse an older release. */
  synchronized void raiseLevel(int level) {
    try {
      if (level > readLevel()) {
        replaceFile(checksumFile, computeChecksum(Integer.toString(level)));
        replaceFile(file, Integer.toString(level));
      }
    } catch (IOException e) {
      LOG.warn("Cannot record feature level {} in {}: {}", level, file, e.toString());
    }
  }

  private static void replaceFile(Path path, String line) throws IOException {
    Path temporary = Path.of(path + ".tmp");
    Files.writeString(temporary, line + "\n", CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    DurableFiles.rename(temporary, path);
  }

  /** A damaged file must not keep a node down. */
  private int readLevel() throws IOException {
    String text = readLine(file);
    boolean isIntact =
        text.matches("[0-9]{1,9}")
            && (!Files.exists(checksumFile)
                || readLine(checksumFile).equals(computeChecksum(text)));
    return isIntact ? Integer.parseInt(text) : Release.FIRST_LEVEL;
  }

  private static String readLine(Path path) throws IOException {
    return Files.exists(path) ? Files.readString(path, ISO_8859_1).strip() : "";
  }

  private static String computeChecksum(String text) {
    CRC32C checksum = new CRC32C();
    checksum.update(text.getBytes(ISO_8859_1));
    return Long.toHexString(checksum.getValue());
  }
}
