package dev.spillway.server.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.spillway.worker.process.ArchiveBuilder;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLockInterruptionException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Archives the classes that this node has loaded, so that later nodes on this machine start sooner.
 * {@code bin/spillway} asks for it while the archive is missing. See journal/restart-time.md.
 *
 * @param classListFile the list that this JVM writes as it loads classes
 */
public record ClassArchive(Path archiveFile, Path classListFile) {
  private static final Logger LOG = LoggerFactory.getLogger(ClassArchive.class);
  private static final String ARCHIVE_FILE_PROPERTY = "spillway.class-archive";

  /** By then the node has joined its cluster and warmed up. */
  private static final Duration BUILD_DELAY = Duration.ofSeconds(10);

  /** Each release and each set of JVM options has its own archive, of about 60 MB. */
  private static final int MAX_ARCHIVE_COUNT = 6;

  private static final int MAX_CLASS_LIST_COUNT = 64;

  public static void buildInBackgroundIfRequested() {
    String archiveFile = System.getProperty(ARCHIVE_FILE_PROPERTY);
    if (archiveFile != null) {
      var archive =
          new ClassArchive(Path.of(archiveFile), Path.of(getVmOption("DumpLoadedClassList")));
      Thread builder =
          Thread.ofPlatform().daemon().name("class-archive").start(archive::buildAfterDelay);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopBuilder(builder)));
    }
  }

  /** The interrupt ends the archiving JVM. */
  private static void stopBuilder(Thread builder) {
    builder.interrupt();
    try {
      builder.join(Duration.ofSeconds(1));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Waits for any other node that is building, and then does nothing if that has succeeded. */
  private void build() throws IOException, InterruptedException {
    try (FileChannel lockFile =
            FileChannel.open(
                archiveFile.resolveSibling("lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        var _ = lockFile.lock()) {
      long startMillis = ManagementFactory.getRuntimeMXBean().getStartTime();
      if (archiveFile.toFile().lastModified() > startMillis) {
        return;
      }
      deleteOldestFiles(".tmp", 0);
      // The JVM keeps appending to its list, and a partial line would fail the build.
      String classList = Files.readString(classListFile);
      Path inputFile =
          Files.writeString(
              Path.of(classListFile + ".tmp"),
              classList.substring(0, classList.lastIndexOf('\n') + 1));
      Path outputFile = Path.of(classListFile + ".jsa.tmp");
      ArchiveBuilder.buildArchive(createCommand(inputFile, outputFile), outputFile, archiveFile);
      Files.delete(inputFile);
      deleteOldestFiles(".jsa", MAX_ARCHIVE_COUNT);
      deleteOldestFiles(".classes", MAX_CLASS_LIST_COUNT);
      LOG.info("Built the class archive {}", archiveFile);
    }
  }

  private void buildAfterDelay() {
    try {
      Thread.sleep(BUILD_DELAY);
      build();
    } catch (InterruptedException | FileLockInterruptionException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      LOG.warn("Cannot build {}, so nodes start more slowly: {}", archiveFile, e.toString());
    } finally {
      classListFile.toFile().delete();
    }
  }

  /**
   * The archive is valid only with the same object layout. Other options may name ports or files.
   */
  private static ProcessBuilder createCommand(Path inputFile, Path outputFile) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        new ArrayList<>(List.of("nice", "-n", "6", java, "-Xmx" + getVmOption("MaxHeapSize")));
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> option.matches("(--|-XX:[+-](Use|Unlock)).*"))
        .forEach(command::add);
    command.addAll(
        List.of(
            "-Xshare:dump",
            "-XX:SharedClassListFile=" + inputFile,
            "-XX:SharedArchiveFile=" + outputFile,
            "-cp",
            System.getProperty("java.class.path")));
    return new ProcessBuilder(command).redirectErrorStream(true);
  }

  private void deleteOldestFiles(String suffix, int keptCount) throws IOException {
    try (Stream<Path> files = Files.list(archiveFile.resolveSibling("."))) {
      Comparator<Path> byAge = Comparator.comparingLong(file -> -file.toFile().lastModified());
      for (Path file :
          files
              .filter(path -> path.toString().endsWith(suffix))
              .sorted(byAge)
              .skip(keptCount)
              .toList()) {
        Files.deleteIfExists(file);
      }
    }
  }

  private static String getVmOption(String name) {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .getVMOption(name)
        .getValue();
  }
}
