package dev.spillway.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @Test
  void checksEveryRowAndLeavesNoProcess(@TempDir Path directory) throws IOException {
    try (PortBlock ports = PortBlock.reserve();
        CommandProcess demo =
            CommandProcess.start(
                directory,
                "",
                List.of(
                    "demo", "--burst-rate=3000", "--hold=1", "--http-port=" + ports.getPort(0)))) {
      demo.awaitLine("Dashboard: http://127.0.0.1:" + ports.getPort(0));
      List<ProcessHandle> processes = demo.getHandle().descendants().toList();

      CommandProcess.Result result = demo.awaitResult();

      assertThat(result.exitCode()).as(result.output()).isZero();
      assertThat(result.output().lines().toList().getLast()).startsWith("EXACT");
      assertThat(processes).isNotEmpty().allSatisfy(CommandProcess::awaitExit);
    }
  }
}
