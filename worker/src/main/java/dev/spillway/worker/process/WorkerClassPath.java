package dev.spillway.worker.process;

import com.github.luben.zstd.util.ZstdVersion;
import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the few files that a worker loads, among those of the running process. */
final class WorkerClassPath {
  /** One class of each module and library. */
  private static final List<String> CLASS_NAMES =
      List.of(
          "dev.spillway.worker.WorkerMain",
          "dev.spillway.engine.TaskExecutor",
          "dev.spillway.codec.WireReader",
          "dev.spillway.transport.Address",
          "com.github.luben.zstd.Zstd",
          "net.jpountz.lz4.LZ4Factory",
          "org.xerial.snappy.Snappy",
          "com.google.re2j.Pattern");

  private WorkerClassPath() {}

  static List<Path> getEntries(List<Path> udfJars) {
    return Stream.concat(CLASS_NAMES.stream().map(WorkerClassPath::findLocation), udfJars.stream())
        .map(path -> path.toAbsolutePath().normalize())
        .distinct()
        .toList();
  }

  /**
   * Unpacks zstd's native library into {@code directory}. Otherwise each worker would unpack its
   * own copy at start, and leave it behind when killed.
   */
  static Optional<Path> unpackZstdLibrary(Path directory) throws IOException {
    String system = System.getProperty("os.name").toLowerCase(Locale.ROOT);
    String fileName = "libzstd-jni-" + ZstdVersion.VERSION + ".so";
    String resource = "/" + system + "/" + System.getProperty("os.arch") + "/" + fileName;
    Path library = directory.resolve(fileName);
    try (InputStream content = ZstdVersion.class.getResourceAsStream(resource)) {
      if (content == null) {
        return Optional.empty();
      }
      // Always replaced: a power loss may have left a truncated file.
      Path temporary = Files.createTempFile(directory, "library", ".tmp");
      Files.copy(content, temporary, StandardCopyOption.REPLACE_EXISTING);
      return Optional.of(Files.move(temporary, library, StandardCopyOption.ATOMIC_MOVE));
    }
  }

  private static Path findLocation(String className) {
    try {
      Class<?> type = Class.forName(className, false, WorkerClassPath.class.getClassLoader());
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (ClassNotFoundException | URISyntaxException e) {
      throw new IllegalStateException("cannot locate class " + className, e);
    }
  }
}
