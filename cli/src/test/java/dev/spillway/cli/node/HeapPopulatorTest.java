package dev.spillway.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class HeapPopulatorTest {
  private static final int HEAP_MEBIBYTES = 256;

  @Test
  @EnabledOnOs(OS.LINUX)
  void makesAnUnusedHeapResident() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:+UseG1GC",
                "-Xms" + HEAP_MEBIBYTES + "m",
                "-Xmx1g",
                "-cp",
                System.getProperty("java.class.path"),
                IdleProgram.class.getName())
            .start();
    try {
      assertThat(process.waitFor(60, TimeUnit.SECONDS)).isTrue();
      assertThat(process.exitValue()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  /** Exits once its resident memory has reached the size of its heap. */
  static final class IdleProgram {
    private IdleProgram() {}

    static void main() throws IOException, InterruptedException {
      HeapPopulator.startThreads();
      while (readResidentKibibytes() < HEAP_MEBIBYTES << 10) {
        Thread.sleep(100);
      }
    }

    private static long readResidentKibibytes() throws IOException {
      return Files.readAllLines(Path.of("/proc/self/status")).stream()
          .filter(line -> line.startsWith("RssAnon:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    }
  }
}
