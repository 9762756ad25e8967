package dev.spillway.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CompilerPriorityTest {
  @Test
  void lowersThePriorityOfTheCompilerButNotOfTheCaller() throws Exception {
    int callerNiceValue = readNiceValue(Path.of("/proc/thread-self"));

    CompilerPriority.lowerPriority();

    String compilerId = CompilerPriority.findCompilerThreadIds().getFirst();
    assertThat(readNiceValue(Path.of("/proc/self/task", compilerId))).isGreaterThanOrEqualTo(6);
    assertThat(readNiceValue(Path.of("/proc/thread-self"))).isEqualTo(callerNiceValue);
  }

  private static int readNiceValue(Path thread) throws IOException {
    String status = Files.readString(thread.resolve("stat"));
    return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}
