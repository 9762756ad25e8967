package dev.spillway.worker.process;

import com.github.luben.zstd.util.ZstdVersion;
import dev.spillway.worker.WorkerClassPath;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/**
 * The JNI classes of zstd-jni, for the start of a worker's class path. The library is a
 * multi-release jar whose classes for Java 22 link foreign functions, which delays a worker's first
 * task. See journal/bugs/e3-udf-runs-other-classes.md.
 */
final class ZstdBaseClasses {
  private ZstdBaseClasses() {}

  /** Writes a jar of those classes into {@code directory}, and returns it. */
  static Path writeJar(Path directory) throws IOException {
    Path library = WorkerClassPath.findLocation(ZstdVersion.class.getName());
    Path temporary = Files.createTempFile(directory, "unpacking", ".tmp");
    try (ZipFile source = new ZipFile(library.toFile());
        var output =
            new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(temporary)))) {
      for (ZipEntry entry :
          source.stream().filter(file -> file.getName().startsWith("com/")).toList()) {
        output.putNextEntry(entry);
        source.getInputStream(entry).transferTo(output);
      }
    }
    // An AOT cache is valid only while the time of each jar stays the same.
    Files.setLastModifiedTime(temporary, Files.getLastModifiedTime(library));
    return Files.move(
        temporary,
        directory.resolve("zstd-base-" + ZstdVersion.VERSION + ".jar"),
        StandardCopyOption.ATOMIC_MOVE);
  }
}
