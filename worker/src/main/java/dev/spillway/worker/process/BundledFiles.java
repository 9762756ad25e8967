package dev.spillway.worker.process;

import com.github.luben.zstd.util.ZstdVersion;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.xerial.snappy.OSInfo;
import org.xerial.snappy.SnappyLoader;

/** Unpacks the resources that a worker's JVM needs as files. */
final class BundledFiles {
  private static final String DIRECTIVES_FILE_NAME = "udf-only-c2.json";

  private BundledFiles() {}

  /**
   * Unpacks zstd's native library, if the jar has one for this system. Otherwise each worker would
   * unpack its own copy at start, and leave it behind when killed.
   */
  static Optional<Path> unpackZstdLibrary(Path directory, UnpackedFiles files) throws IOException {
    String system = System.getProperty("os.name").toLowerCase(Locale.ROOT);
    String fileName = "libzstd-jni-" + ZstdVersion.VERSION + ".so";
    URL resource =
        ZstdVersion.class.getResource(
            "/" + system + "/" + System.getProperty("os.arch") + "/" + fileName);
    return resource == null
        ? Optional.empty()
        : Optional.of(files.addFile(() -> unpack(resource, directory.resolve(fileName))));
  }

  /** As {@link #unpackZstdLibrary}, for Snappy. Returns the JVM options that select the file. */
  static List<String> unpackSnappyLibrary(Path directory, UnpackedFiles files) throws IOException {
    URL resource =
        OSInfo.class.getResource(
            "native/" + OSInfo.getNativeLibFolderPathForCurrentOS() + "/libsnappyjava.so");
    if (resource == null) {
      return List.of();
    }
    String fileName = "libsnappyjava-" + SnappyLoader.getVersion() + ".so";
    files.addFile(() -> unpack(resource, directory.resolve(fileName)));
    return List.of(
        "-Dorg.xerial.snappy.lib.path=" + directory, "-Dorg.xerial.snappy.lib.name=" + fileName);
  }

  static Path unpackCompilerDirectives(Path directory) throws IOException {
    URL resource = Objects.requireNonNull(BundledFiles.class.getResource(DIRECTIVES_FILE_NAME));
    return unpack(resource, directory.resolve(DIRECTIVES_FILE_NAME));
  }

  /** Replaces {@code file} atomically: others may be using it, and a power loss may have cut it. */
  private static Path unpack(URL resource, Path file) throws IOException {
    Path temporary = Files.createTempFile(file.getParent(), "unpacking", ".tmp");
    try (InputStream content = resource.openStream()) {
      Files.copy(content, temporary, StandardCopyOption.REPLACE_EXISTING);
    }
    return Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
