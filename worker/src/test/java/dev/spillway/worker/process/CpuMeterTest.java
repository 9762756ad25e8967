package dev.spillway.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.worker.protocol.CpuSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuMeterTest {
  @TempDir Path procDirectory;

  @Test
  void countsAllButIdleAndNiceTimeOfTheAllowedCpus() throws IOException {
    writeFile("self/status", "Name:\tjava\nCpus_allowed:\t2,00000002\nCpus_allowed_list:\t1,33\n");
    writeFile("sys/kernel/hostname", "host\n");
    writeFile("sys/kernel/random/boot_id", "1\n");
    writeFile("stat", "cpu1 5 0 0 5 0 0 0 0 0 0\ncpu33 0 0 0 10 0 0 0 0 0 0\n");
    CpuMeter meter = new CpuMeter(procDirectory);
    assertThat(meter.getCpus().cpus()).containsExactly(1, 33);
    assertThat(meter.measureBusyShare()).isEqualTo(0.25);

    writeFile(
        "stat",
        """
        cpu  999 0 0 0 0 0 0 0 0 0
        cpu0 999 0 0 0 0 0 0 0 0 0
        cpu1 25 30 10 15 10 5 5 10 20 0
        cpu33 100 0 0 10 0 0 0 0 0 0
        ctxt 7
        """);
    assertThat(meter.measureBusyShare()).isEqualTo(0.75);
  }

  @Test
  void reportsNoLoadWithoutProcFiles() {
    CpuMeter meter = new CpuMeter(procDirectory);
    assertThat(meter.getCpus()).isEqualTo(CpuSet.UNKNOWN);
    assertThat(meter.measureBusyShare()).isZero();
  }

  private void writeFile(String name, String content) throws IOException {
    Path file = procDirectory.resolve(name);
    Files.createDirectories(file.getParent());
    Files.writeString(file, content);
  }
}
