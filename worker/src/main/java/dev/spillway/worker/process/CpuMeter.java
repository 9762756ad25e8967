package dev.spillway.worker.process;

import dev.spillway.worker.protocol.CpuSet;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the load of all processes on the CPUs that this process may use, on Linux. */
public final class CpuMeter {
  private static final Logger LOG = LoggerFactory.getLogger(CpuMeter.class);
  private static final String MASK_PREFIX = "Cpus_allowed:";

  // The columns of a CPU's line in /proc/stat. Those after STEAL_COLUMN repeat earlier ones.
  private static final int NICE_COLUMN = 2;
  private static final int IDLE_COLUMN = 4;
  private static final int IO_WAIT_COLUMN = 5;
  private static final int STEAL_COLUMN = 8;

  private final Path procDirectory;
  private final CpuSet cpus;
  private final Set<String> cpuNames;
  private long lastTotalTicks;
  private long lastAvailableTicks;

  public CpuMeter() {
    this(Path.of("/proc"));
  }

  CpuMeter(Path procDirectory) {
    this.procDirectory = procDirectory;
    cpus = readCpus(procDirectory);
    cpuNames = cpus.cpus().stream().map(cpu -> "cpu" + cpu).collect(Collectors.toSet());
  }

  public CpuSet getCpus() {
    return cpus;
  }

  /**
   * Returns the share of the CPUs' time since the previous call that a thread with a lowered
   * priority could not have: that of other threads, of the kernel and of the hypervisor. Returns 0
   * if that is unknown.
   */
  public double measureBusyShare() {
    long totalTicks = 0;
    long availableTicks = 0;
    try {
      for (String line : Files.readAllLines(procDirectory.resolve("stat"))) {
        String[] columns = line.split(" ", STEAL_COLUMN + 2);
        for (int column = 1; column <= STEAL_COLUMN && cpuNames.contains(columns[0]); column++) {
          long ticks = Long.parseLong(columns[column]);
          totalTicks += ticks;
          if (column == NICE_COLUMN || column == IDLE_COLUMN || column == IO_WAIT_COLUMN) {
            availableTicks += ticks;
          }
        }
      }
    } catch (IOException e) {
      LOG.debug("Cannot read the CPUs' times: {}", e.toString());
      return 0;
    }
    long elapsedTicks = totalTicks - lastTotalTicks;
    long busyTicks = elapsedTicks - (availableTicks - lastAvailableTicks);
    lastTotalTicks = totalTicks;
    lastAvailableTicks = availableTicks;
    return elapsedTicks > 0 ? Math.clamp((double) busyTicks / elapsedTicks, 0, 1) : 0;
  }

  private static CpuSet readCpus(Path procDirectory) {
    try {
      BigInteger mask =
          Files.readAllLines(procDirectory.resolve("self/status")).stream()
              .filter(line -> line.startsWith(MASK_PREFIX))
              .map(line -> line.substring(MASK_PREFIX.length()).strip().replace(",", ""))
              .map(digits -> new BigInteger(digits, 16))
              .findFirst()
              .orElse(BigInteger.ZERO);
      List<Integer> cpus =
          IntStream.range(0, mask.bitLength()).filter(mask::testBit).boxed().toList();
      // Machines that were restored from one snapshot have the same boot id.
      String hostId =
          Files.readString(procDirectory.resolve("sys/kernel/hostname"))
              + Files.readString(procDirectory.resolve("sys/kernel/random/boot_id"));
      return new CpuSet(hostId, cpus);
    } catch (IOException e) {
      LOG.debug("Cannot read this process's CPUs: {}", e.toString());
      return CpuSet.UNKNOWN;
    }
  }
}
