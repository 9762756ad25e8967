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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest feature level that a node has seen, in its data directory. An older release reads it
 * before any other file, whose name or layout it might misunderstand, so this format is final.
 */
public final class FeatureLevelFile {
  private static final Logger LOG = LoggerFactory.getLogger(FeatureLevelFile.class);

  private final Path dataDirectory;
  private final Path file;

  public FeatureLevelFile(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    file = dataDirectory.resolve("feature-level");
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
        Path temporary = Path.of(file + ".tmp");
        Files.writeString(temporary, level + "\n", CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
        DurableFiles.rename(temporary, file);
      }
    } catch (IOException e) {
      LOG.warn("Cannot record feature level {} in {}: {}", level, file, e.toString());
    }
  }

  /** A damaged file must not keep a node down. */
  private int readLevel() throws IOException {
    String text = Files.exists(file) ? Files.readString(file, ISO_8859_1).strip() : "";
    return text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : Release.FIRST_LEVEL;
  }
}
