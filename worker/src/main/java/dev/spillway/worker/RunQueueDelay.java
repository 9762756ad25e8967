package dev.spillway.worker;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures how long the threads of this process were runnable without a core. The JVM shows a
 * starved thread in native code, or one that waits for a starved thread, as if it were blocked.
 */
final class RunQueueDelay {
  private final Map<Path, Long> sumNanosByThread = new HashMap<>();
  private Map<Path, Long> lastNanosByThread = Map.of();

  void reset() {
    sumNanosByThread.clear();
    lastNanosByThread = Map.of();
  }

  /**
   * Reads the kernel's counters, and adds their increase since the last call if {@code isAdded}.
   */
  void takeSample(boolean isAdded) {
    Map<Path, Long> nanosByThread = readCounters();
    if (isAdded && !lastNanosByThread.isEmpty()) {
      nanosByThread.forEach(
          (thread, nanos) ->
              sumNanosByThread.merge(
                  thread, nanos - lastNanosByThread.getOrDefault(thread, 0L), Long::sum));
    }
    lastNanosByThread = nanosByThread;
  }

  /** Returns the highest sum of any thread since {@link #reset}, or 0 without such counters. */
  long getMaxNanos() {
    long maxNanos = 0;
    for (long nanos : sumNanosByThread.values()) {
      maxNanos = Math.max(maxNanos, nanos);
    }
    return maxNanos;
  }

  private static Map<Path, Long> readCounters() {
    Map<Path, Long> nanosByThread = new HashMap<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        nanosByThread.put(thread, readCounter(thread));
      }
      nanosByThread.values().removeIf(nanos -> nanos < 0);
      return nanosByThread;
    } catch (IOException | DirectoryIteratorException e) {
      return Map.of();
    }
  }

  /** Returns -1 if {@code thread} has ended. */
  private static long readCounter(Path thread) {
    try {
      String[] fields = Files.readString(thread.resolve("schedstat")).split(" ", -1);
      return fields.length > 1 ? Long.parseLong(fields[1]) : -1;
    } catch (IOException e) {
      return -1;
    }
  }
}
