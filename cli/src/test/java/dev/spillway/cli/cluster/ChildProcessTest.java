package dev.spillway.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ChildProcessTest {
  @Test
  @Timeout(60)
  void rotatesTheLogOfARunningProcess(@TempDir Path root) throws IOException, InterruptedException {
    long byteCount = ChildProcess.MAX_LOG_BYTES + 1;
    String script =
        "head -c "
            + byteCount
            + " /dev/zero; while [ -s logs/node.log ]; do sleep 0.05; done; echo later";
    ChildProcess child =
        new ChildProcess(
            root, "node", () -> new ProcessBuilder("sh", "-c", script).directory(root.toFile()));
    child.startIfDue(System.nanoTime());
    try {
      while (child.findExitCode().isEmpty()) {
        child.rotateLog();
        Thread.sleep(10);
      }
    } finally {
      child.awaitStop(System.nanoTime());
    }

    assertThat(root.resolve("logs/node.log.1")).hasSize(byteCount);
    assertThat(root.resolve("logs/node.log")).hasContent("later");
  }
}
