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

  /** The scheduler lets a computing thread run for longer than this, however busy the host is. */
  private static final long MAX_POLL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final int MIN_POLL_COUNT = 4;

  private final Map<Path, ThreadState> statesByThread = new HashMap<>();

  /** The first sample of the current wait. */
  private final Map<Path, ThreadState> initialStatesByThread;

  /** This grows with elapsed time, so it would add up to the timeout of a starved call. */
  private final Map<Path, Long> backgroundCpuNanosByThread = new HashMap<>();

  /** Includes the threads and children that have ended. */
  private long cpuNanos;

  /** An active thread runs, or waits for a core or for the disk. */
  record ThreadState(boolean isActive, long cpuNanos, long runQueueNanos, long runCount) {
    static final ThreadState NEW = new ThreadState(false, 0, 0, 0);

    /** Returns whether it has mostly blocked again as soon as it ran, as on a timer. */
    boolean isPollingSince(ThreadState initial) {
      long count = runCount - initial.runCount;
      return count >= MIN_POLL_COUNT && cpuNanos - initial.cpuNanos < count * MAX_POLL_NANOS;
    }
  }

  ProcessTreeSample(@Nullable ProcessTreeSample previous) {
    initialStatesByThread = previous == null ? statesByThread : previous.initialStatesByThread;
  }

  /** {@code previous} is null at the start of a wait. */
  static ProcessTreeSample takeSample(@Nullable ProcessTreeSample previous) {
    ProcessTreeSample sample = new ProcessTreeSample(previous);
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
    if (previous == null) {
      return statesByThread.values().stream().anyMatch(ThreadState::isActive) ? 0 : intervalNanos;
    }
    int activeThreadCount = 0;
    long delayNanos = 0;
    // Many polling threads would hide a hang, so only the longest of their delays counts.
    long pollingDelayNanos = 0;
    for (var entry : statesByThread.entrySet()) {
      ThreadState state = entry.getValue();
      ThreadState last = previous.statesByThread.getOrDefault(entry.getKey(), ThreadState.NEW);
      ThreadState initial = initialStatesByThread.getOrDefault(entry.getKey(), ThreadState.NEW);
      long nanos = Math.max(0, state.runQueueNanos - last.runQueueNanos);
      if (state.runCount > last.runCount && state.isPollingSince(initial)) {
        pollingDelayNanos = Math.max(pollingDelayNanos, nanos);
      } else {
        delayNanos += nanos;
        activeThreadCount += state.isActive ? 1 : 0;
      }
    }
    long blockedNanos = activeThreadCount > 0 ? 0 : intervalNanos - delayNanos - pollingDelayNanos;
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
    boolean isActive = !fields.isEmpty() && List.of("R", "D").contains(fields.getFirst());
    ThreadState state =
        counters.size() < 3
            ? new ThreadState(isActive, 0, 0, 0)
            : new ThreadState(
                isActive,
                Long.parseLong(counters.get(0)),
                Long.parseLong(counters.get(1)),
                Long.parseLong(counters.get(2)));
    if (isBackground) {
      backgroundCpuNanosByThread.put(thread, state.cpuNanos);
    } else {
      putState(thread, state);
    }
  }

  void putState(Path thread, ThreadState state) {
    statesByThread.put(thread, state);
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
