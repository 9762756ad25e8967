package dev.spillway.testkit.report;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Describes the machine of this process. */
public final class Hardware {
  private static final Path CPU_INFO = Path.of("/proc/cpuinfo");

  private Hardware() {}

  public static String describeMachine() throws IOException {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    List<String> models =
        (Files.isReadable(CPU_INFO) ? Files.readAllLines(CPU_INFO) : List.<String>of())
            .stream().filter(line -> line.startsWith("model name")).toList();
    String cpus =
        models.isEmpty()
            ? system.getArch()
            : models.size() + " x " + models.getFirst().replaceFirst(".*?: ", "");
    return "%s (%d for the load process), %d GiB, %s, Java %s"
        .formatted(
            cpus,
            system.getAvailableProcessors(),
            system.getTotalMemorySize() >> 30,
            system.getName(),
            Runtime.version());
  }
}
