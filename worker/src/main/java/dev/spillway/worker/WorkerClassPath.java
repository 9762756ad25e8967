package dev.spillway.worker;

import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;

/** Finds the few files that a worker loads, among those of the running process. */
public final class WorkerClassPath {
  /** One class of each module and library. */
  private static final List<String> CLASS_NAMES =
      List.of(
          "dev.spillway.worker.WorkerMain",
          "dev.spillway.engine.TaskExecutor",
          "dev.spillway.codec.WireReader",
          "dev.spillway.transport.Address",
          "com.github.luben.zstd.Zstd",
          "net.jpountz.lz4.LZ4Factory",
          "org.xerial.snappy.Snappy");

  private WorkerClassPath() {}

  public static List<Path> getEntries() {
    return CLASS_NAMES.stream()
        .map(WorkerClassPath::findLocation)
        .map(path -> path.toAbsolutePath().normalize())
        .distinct()
        .toList();
  }

  public static Path findLocation(String className) {
    try {
      Class<?> type = Class.forName(className, false, WorkerClassPath.class.getClassLoader());
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (ClassNotFoundException | URISyntaxException e) {
      throw new IllegalStateException("cannot locate class " + className, e);
    }
  }
}
