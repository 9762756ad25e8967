package dev.spillway.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The scheduler's state of this process and its descendants, without the sampling thread. The JVM
 * shows a starved thread in native code, or one that waits for a starved thread or process, as if
 * it were blocked. Without /proc a sample is empty, so every wait counts.
 */
final class ProcessTreeSample {
  /** USER_HZ is 100 on every architecture that the JDK supports. */
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** In the fields that {@link #splitStatFields} returns: utime, stime, cutime and cstime. */
  private static final int FIRST_CPU_FIELD_INDEX = 11;

  private static final int LAST_CPU_FIELD_INDEX = 14;

  /** No call waits for these threads of a JVM, and the sampling itself makes them run. */
  private static final Pattern BACKGROUND_THREAD =
      Pattern.compile("\\((C[12] CompilerThre|VM Periodic Tas)\\)");

  private final Map<Path, Long> runQueueNanosByThread = new HashMap<>();

  /** This grows with elapsed time, so it would add up to the timeout of a starved call. */
  private final Map<Path, Long> backgroundCpuNanosByThread = new HashMap<>();

  /** Includes the threads and children that have ended. */
  private long cpuNanos;

  /** The threads that run, or wait for a core or for the disk. */
  private int activeThreadCount;

  private ProcessTreeSample() {}

  static ProcessTreeSample takeSample() {
    ProcessTreeSample sample = new ProcessTreeSample();
    Path ownThread;
    try {
      // The link has the form PID/task/TID.
      ownThread = Path.of("/proc").resolve(Files.readSymbolicLink(Path.of("/proc/thread-self")));
    } catch (IOException e) {
      return sample;
    }
    Deque<Path> processes = new ArrayDeque<>(List.of(ownThread.resolve("../..").normalize()));
    while (!processes.isEmpty()) {
      Path process = processes.removeFirst();
      sample.addCpuTime(process);
      for (Path thread : listThreads(process)) {
        sample.addThread(thread, thread.equals(ownThread));
        splitFields(readText(thread.resolve("children")))
            .forEach(child -> processes.add(process.resolveSibling(child)));
      }
    }
    return sample;
  }

  /**
   * Returns how long the {@code intervalNanos} since {@code previous} would have taken on an idle
   * host. That is the time for which all threads were blocked, or else the CPU time that they got,
   * divided among those that could run in parallel. CPU time advances in ticks, so a result can be
   * negative, and only a sum of them is accurate.
   */
  long estimateUnloadedNanos(@Nullable ProcessTreeSample previous, long intervalNanos) {
    long blockedNanos = activeThreadCount > 0 ? 0 : intervalNanos;
    if (previous == null) {
      return blockedNanos;
    }
    blockedNanos -= sumIncreases(previous.runQueueNanosByThread, runQueueNanosByThread);
    long backgroundNanos =
        sumIncreases(previous.backgroundCpuNanosByThread, backgroundCpuNanosByThread);
    int coreCount = Math.clamp(activeThreadCount, 1, Runtime.getRuntime().availableProcessors());
    long computeNanos = (cpuNanos - previous.cpuNanos - backgroundNanos) / coreCount;
    long nanos = blockedNanos > 0 ? Math.max(blockedNanos, computeNanos) : computeNanos;
    return Math.clamp(nanos, -TICK_NANOS, intervalNanos);
  }

  private static long sumIncreases(Map<Path, Long> earlier, Map<Path, Long> later) {
    long sum = 0;
    for (var entry : later.entrySet()) {
      sum += Math.max(0, entry.getValue() - earlier.getOrDefault(entry.getKey(), 0L));
    }
    return sum;
  }

  private void addCpuTime(Path process) {
    List<String> fields = splitStatFields(readText(process.resolve("stat")));
    if (fields.size() > LAST_CPU_FIELD_INDEX) {
      for (int index = FIRST_CPU_FIELD_INDEX; index <= LAST_CPU_FIELD_INDEX; index++) {
        cpuNanos += Long.parseLong(fields.get(index)) * TICK_NANOS;
      }
    }
  }

  private void addThread(Path thread, boolean isSampler) {
    String stat = readText(thread.resolve("stat"));
    List<String> fields = splitStatFields(stat);
    List<String> counters = splitFields(readText(thread.resolve("schedstat")));
    boolean isBackground = isSampler || BACKGROUND_THREAD.matcher(stat).find();
    if (!isBackground && !fields.isEmpty() && List.of("R", "D").contains(fields.getFirst())) {
      activeThreadCount++;
    }
    if (counters.size() > 1 && isBackground) {
      backgroundCpuNanosByThread.put(thread, Long.parseLong(counters.getFirst()));
    } else if (counters.size() > 1) {
      runQueueNanosByThread.put(thread, Long.parseLong(counters.get(1)));
    }
  }

  private static List<Path> listThreads(Path process) {
    List<Path> threads = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(process.resolve("task"))) {
      entries.forEach(threads::add);
    } catch (IOException | DirectoryIteratorException e) {
      // The process has ended.
    }
    return threads;
  }

  /** Returns the fields after the command's name, which can contain any character. */
  private static List<String> splitStatFields(String stat) {
    return splitFields(stat.substring(stat.lastIndexOf(')') + 1));
  }

  private static List<String> splitFields(String text) {
    return text.isBlank() ? List.of() : List.of(text.strip().split(" ", -1));
  }

  /** Returns an empty string if the thread of {@code file} has ended. */
  private static String readText(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (IOException e) {
      return "";
    }
  }
}
