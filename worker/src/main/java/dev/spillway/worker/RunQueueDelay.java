package dev.spillway.worker;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Measures how long the threads of this process were runnable without a core. The JVM shows a
 * starved thread in native code, or one that waits for a starved thread, as if it were blocked.
 */
final class RunQueueDelay {
  private final Map<Path, Long> delayNanosByThread = new HashMap<>();
  private Map<Path, Counters> lastCountersByThread = Map.of();
  private long cpuNanos;

  private record Counters(long cpuNanos, long delayNanos) {}

  void reset() {
    delayNanosByThread.clear();
    lastCountersByThread = Map.of();
    cpuNanos = 0;
  }

  /** Reads the kernel's counters. The delays since the last call count only if {@code isAdded}. */
  void takeSample(boolean isAdded) {
    Map<Path, Counters> countersByThread = readCounters();
    if (!lastCountersByThread.isEmpty()) {
      countersByThread.forEach(
          (thread, counters) -> {
            Counters last = lastCountersByThread.getOrDefault(thread, new Counters(0, 0));
            cpuNanos += counters.cpuNanos - last.cpuNanos;
            delayNanosByThread.merge(
                thread, isAdded ? counters.delayNanos - last.delayNanos : 0, Long::sum);
          });
    }
    lastCountersByThread = countersByThread;
  }

  /**
   * Returns {@code durationNanos} less the longest delay of any thread since {@link #reset}. The
   * threads can also delay each other, so it keeps what their CPU time takes on all cores.
   */
  long subtractDelay(long durationNanos) {
    long delayNanos = 0;
    for (long nanos : delayNanosByThread.values()) {
      delayNanos = Math.max(delayNanos, nanos);
    }
    long unloadedNanos = cpuNanos == 0 ? 0 : cpuNanos / Runtime.getRuntime().availableProcessors();
    return Math.max(durationNanos - delayNanos, Math.min(durationNanos, unloadedNanos));
  }

  private static Map<Path, Counters> readCounters() {
    Map<Path, Counters> countersByThread = new HashMap<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        readCounters(thread).ifPresent(counters -> countersByThread.put(thread, counters));
      }
      return countersByThread;
    } catch (IOException | DirectoryIteratorException e) {
      return Map.of();
    }
  }

  /** Returns nothing if {@code thread} has ended. */
  private static Optional<Counters> readCounters(Path thread) {
    try {
      String[] fields = Files.readString(thread.resolve("schedstat")).split(" ", -1);
      return fields.length > 1
          ? Optional.of(new Counters(Long.parseLong(fields[0]), Long.parseLong(fields[1])))
          : Optional.empty();
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
