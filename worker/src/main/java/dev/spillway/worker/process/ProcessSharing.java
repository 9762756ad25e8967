package dev.spillway.worker.process;

import dev.spillway.engine.plan.TablePlan;
import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.worker.protocol.RouterMessage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides how many workers of the deployed plans can share a process. Thread-safe. */
public final class ProcessSharing {
  private static final Logger LOG = LoggerFactory.getLogger(ProcessSharing.class);

  /** The initial heap of one worker has enough survivor space for the tasks of this many. */
  private static final int WORKERS_PER_INITIAL_HEAP = 4;

  /** A larger heap has no compressed pointers, without which the AOT cache is invalid. */
  private static final long MAX_SHARED_HEAP_BYTES = 30L << 30;

  /**
   * Each failed call replaces a shared worker, so this many within the interval suspend sharing.
   */
  private static final int MAX_FAILED_CALL_COUNT = 3;

  private static final Duration FAILED_CALL_INTERVAL = Duration.ofSeconds(10);
  private static final Duration SUSPENSION = Duration.ofMinutes(10);

  private final Deque<Long> failedCallNanos = new ArrayDeque<>();
  private final long initialHeapBytes;
  private final long workerHeapBytes;
  private List<UdfJars> udfJars = List.of();
  private List<RouterMessage> warmUpMessages = List.of();
  private int version;
  private boolean isDisabled;
  private long suspensionEndNanos = System.nanoTime();

  private record UdfJars(int tableId, List<String> hashes) {}

  /** {@code javaOptions} are those of one worker, and have an initial and a maximum heap. */
  ProcessSharing(List<String> javaOptions) {
    initialHeapBytes = parseLastSize(javaOptions, "-Xms|-XX:InitialHeapSize=");
    workerHeapBytes = parseLastSize(javaOptions, "-Xmx|-XX:MaxHeapSize=");
  }

  private static long parseLastSize(List<String> javaOptions, String prefixPattern) {
    Pattern pattern = Pattern.compile("(?:" + prefixPattern + ")([0-9]{1,15})([kmgtKMGT]?)");
    long byteCount = MAX_SHARED_HEAP_BYTES;
    for (String option : javaOptions) {
      Matcher matcher = pattern.matcher(option);
      if (matcher.matches()) {
        String unit = matcher.group(2).toLowerCase(Locale.ROOT);
        int shift = unit.isEmpty() ? 0 : 10 * ("kmgt".indexOf(unit) + 1);
        byteCount = Long.parseLong(matcher.group(1)) << shift;
      }
    }
    return Math.max(1, byteCount);
  }

  /** Returns a number that changes with the UDF jars. A process serves only one version. */
  public synchronized int getVersion() {
    return version;
  }

  /** The UDFs of two tables, or two versions of a jar, never share a heap. */
  public synchronized int getMaxWorkerCount() {
    return isDisabled || isSuspended() || udfJars.size() > 1
        ? 1
        : (int) Math.clamp(MAX_SHARED_HEAP_BYTES / workerHeapBytes, 1, Integer.MAX_VALUE);
  }

  /** Gives each later worker a process, if {@code failedVersion} is still the current one. */
  public synchronized void disable(int failedVersion, String reason) {
    if (failedVersion == version && !isDisabled) {
      isDisabled = true;
      LOG.info("Each worker gets a process of its own, because {}", reason);
    }
  }

  /** Notes that a UDF has thrown on any executor. In a shared process, that ends a worker. */
  public synchronized void recordFailedCall() {
    long nowNanos = System.nanoTime();
    failedCallNanos.removeIf(nanos -> nowNanos - nanos > FAILED_CALL_INTERVAL.toNanos());
    failedCallNanos.add(nowNanos);
    if (failedCallNanos.size() >= MAX_FAILED_CALL_COUNT) {
      if (!isSuspended()) {
        LOG.info(
            "Each worker gets a process of its own, because UDF calls have thrown in {} tasks within {} s",
            failedCallNanos.size(),
            FAILED_CALL_INTERVAL.toSeconds());
      }
      suspensionEndNanos = nowNanos + SUSPENSION.toNanos();
    }
  }

  private boolean isSuspended() {
    return System.nanoTime() - suspensionEndNanos < 0;
  }

  /** Returns no messages until a training run has shown that the UDFs survive them. */
  synchronized List<RouterMessage> getWarmUpMessages() {
    return warmUpMessages;
  }

  synchronized void setWarmUpMessages(int trainedVersion, List<RouterMessage> messages) {
    if (trainedVersion == version) {
      warmUpMessages = messages;
    }
  }

  /** Notes the deployed plans, and returns the version. */
  synchronized int setPlans(List<TablePlan> plans) {
    List<UdfJars> newJars =
        plans.stream()
            .flatMap(plan -> plan.views().stream())
            .flatMap(ProcessSharing::listJars)
            .distinct()
            .toList();
    if (!newJars.equals(udfJars)) {
      udfJars = newJars;
      warmUpMessages = List.of();
      version++;
      isDisabled = false;
      suspensionEndNanos = System.nanoTime();
    }
    return version;
  }

  /**
   * Returns the options that give each of {@code workerCount} workers its own maximum heap. The
   * objects of their running tasks must fit the survivor space, or each collection would promote
   * them to memory that was never touched. See journal/worker-threads.md.
   */
  List<String> listHeapOptions(int workerCount) {
    return List.of(
        "-Xms" + Math.ceilDiv(workerCount, WORKERS_PER_INITIAL_HEAP) * initialHeapBytes,
        "-Xmx" + workerCount * workerHeapBytes,
        "-XX:SurvivorRatio=2");
  }

  private static Stream<UdfJars> listJars(ViewDefinition view) {
    return view.listFunctions().map(function -> new UdfJars(view.tableId(), function.jarHashes()));
  }
}
