package dev.spillway.worker.process;

import dev.spillway.worker.WorkerClassPath;
import dev.spillway.worker.WorkerMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/**
 * An argument file of {@code java}, with which {@code bin/spillway worker} starts as a launcher's
 * child does. Its first line is a comment with one of its jars, which the script checks for.
 */
record JavaOptionsFile(Path path) {
  static final String VARIABLE = "SPILLWAY_WORKER_OPTIONS_FILE";

  /** Replaces the file atomically, because a worker may be starting. */
  void write(List<String> options) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("# " + WorkerClassPath.findLocation(WorkerMain.class.getName()));
    for (String option : options) {
      lines.add('"' + option.replace("\\", "\\\\").replace("\"", "\\\"") + '"');
    }
    Path temporary = Files.createTempFile(path.getParent(), "options", ".tmp");
    Files.move(Files.write(temporary, lines), path, StandardCopyOption.ATOMIC_MOVE);
  }
}
