package dev.spillway.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryGrowthTest {
  @TempDir private Path rootDirectory;

  /** All sizes are in MiB. The process starts with 1,000, and a limit of 0 stands for none. */
  @ParameterizedTest
  @CsvSource({
    "4000, 100, 0, true",
    "500, 9000, 1520, true",
    "4000, 2000, 0, false",
    "500, 9000, 2000, false",
    "50, 1, 0, false",
    "50, 9000, 1051, false"
  })
  void onlyLargeGrowthThatLeavesLittleIsAnExhaustion(
      long growth, long hostAvailable, long cgroupLimit, boolean isExhausted) throws IOException {
    writeFile("proc/self/status", "Name:\tjava\nRssAnon:\t " + (1_000 << 10) + " kB");
    MemoryGrowth memory = new MemoryGrowth(rootDirectory);
    memory.resetBaseline();

    writeFile("proc/self/status", "Name:\tjava\nRssAnon:\t " + ((1_000 + growth) << 10) + " kB");
    writeFile("proc/meminfo", "MemAvailable:   " + (hostAvailable << 10) + " kB\nSwapFree:  0 kB");
    writeFile("proc/self/cgroup", "0::/pod/container");
    writeFile("sys/fs/cgroup/pod/container/memory.max", "max");
    writeFile(
        "sys/fs/cgroup/pod/memory.max",
        cgroupLimit == 0 ? "max" : Long.toString(cgroupLimit << 20));
    writeFile(
        "sys/fs/cgroup/pod/memory.stat",
        "anon " + ((1_000 + growth) << 20) + "\nfile " + (480L << 20));

    assertThat(memory.findExhaustion().isPresent()).isEqualTo(isExhausted);
  }

  private void writeFile(String path, String content) throws IOException {
    Path file = rootDirectory.resolve(path);
    Files.createDirectories(file.getParent());
    Files.writeString(file, content + "\n");
  }
}
