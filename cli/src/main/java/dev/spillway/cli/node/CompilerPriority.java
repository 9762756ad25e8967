package dev.spillway.cli.node;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of this JVM's C2 compiler threads on Linux, so that the event loops and the
 * resident executors run first on a node with few cores. The JVM's own option for this prints a
 * warning unless the user is root, and includes C1. See journal/node-jvm-options.md.
 */
final class CompilerPriority {
  private static final Logger LOG = LoggerFactory.getLogger(CompilerPriority.class);

  /** A safepoint can wait for a compiler thread, so it keeps a quarter of the normal weight. */
  private static final String NICE_VALUE = "6";

  private CompilerPriority() {}

  static void lowerPriority() throws InterruptedException {
    try {
      List<String> threadIds = findCompilerThreadIds();
      if (!threadIds.isEmpty()) {
        List<String> command = new ArrayList<>(List.of("renice", "-n", NICE_VALUE, "-p"));
        command.addAll(threadIds);
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor();
      }
    } catch (IOException e) {
      LOG.debug("The compiler threads keep their priority", e);
    }
  }

  static List<String> findCompilerThreadIds() throws IOException {
    List<String> threadIds = new ArrayList<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (isCompilerThread(thread)) {
          threadIds.add(thread.getFileName().toString());
        }
      }
    }
    return threadIds;
  }

  private static boolean isCompilerThread(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
    } catch (IOException e) {
      return false; // The thread has exited.
    }
  }
}
