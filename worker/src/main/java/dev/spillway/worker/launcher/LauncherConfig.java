package dev.spillway.worker.launcher;

import dev.spillway.transport.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one worker host.
 *
 * @param nodes internal addresses of nodes; the launcher learns the others from these
 * @param maxWorkers the most workers on this host, starting ones included
 * @param workersPerProcess the most workers that share one child process
 * @param workerCpus a CPU list in the syntax of taskset, or null for no pinning
 * @param minStartDelayMillis the lower end of the delay that stands in for a function platform
 * @param maxStartDelayMillis its upper end
 * @param startTimeoutMillis the time after which a start on a platform is cancelled
 * @param zone the zone whose routers prefer this host, or an empty string
 */
public record LauncherConfig(
    List<Address> nodes,
    int maxWorkers,
    int workersPerProcess,
    @Nullable String workerCpus,
    long minStartDelayMillis,
    long maxStartDelayMillis,
    int startTimeoutMillis,
    FaultPlan faults,
    String zone) {
  public static final int DEFAULT_START_TIMEOUT_MILLIS = 30_000;

  /** More workers than this per core only add start-up work. */
  private static final int WORKERS_PER_CORE = 3;

  /** Bounds the workers that one crash, pause or garbage collection affects. */
  private static final int MAX_DEFAULT_WORKERS_PER_PROCESS = 8;

  public LauncherConfig {
    nodes = List.copyOf(nodes);
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException("nodes is empty, expected at least one address");
    }
    if (maxWorkers < 0) {
      throw new IllegalArgumentException("maxWorkers is " + maxWorkers + ", expected at least 0");
    }
    if (minStartDelayMillis < 0 || maxStartDelayMillis < minStartDelayMillis) {
      throw new IllegalArgumentException(
          "the start delay range "
              + minStartDelayMillis
              + " to "
              + maxStartDelayMillis
              + " ms is negative or empty");
    }
  }

  /** Returns the default for the cores on which this process may run. */
  public static int getDefaultWorkersPerProcess() {
    return Math.min(MAX_DEFAULT_WORKERS_PER_PROCESS, Runtime.getRuntime().availableProcessors());
  }

  /** Returns the default limit for the cores on which this process may run. */
  public static int getDefaultMaxWorkers() {
    return WORKERS_PER_CORE * Runtime.getRuntime().availableProcessors();
  }
}
