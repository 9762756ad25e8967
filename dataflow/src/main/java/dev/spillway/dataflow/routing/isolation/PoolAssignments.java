package dev.spillway.dataflow.routing.isolation;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;

import dev.spillway.dataflow.routing.executor.ExecutorPool;
import dev.spillway.dataflow.routing.executor.RemoteExecutor;
import dev.spillway.dataflow.routing.task.RoutedPlan;
import dev.spillway.dataflow.routing.task.UdfPool;
import dev.spillway.worker.protocol.ExecutorRole;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides the workers and the unreserved resident executors among the {@link UdfPool}s, by their
 * demand. A process cannot unload a model or a native library, so an executor moves to another pool
 * only by its replacement.
 */
public final class PoolAssignments {
  /**
   * An executor is replaced if another pool has this multiple of its pool's demand per executor.
   */
  private static final double IMBALANCE_FACTOR = 4;

  /** Less work per executor than this does not pay for the start of a process. */
  private static final double MIN_REPLACEMENT_DEMAND_NANOS = 100 * MILLISECOND;

  private final ExecutorPool executors;
  private final ResidentReservations reservations;

  /** The cost of the recent and the waiting input of each pool. */
  private final Map<UdfPool, Double> demandNanosByPool = new LinkedHashMap<>();

  private final Map<UdfPool, Integer> executorCountsByPool = new HashMap<>();

  public PoolAssignments(ExecutorPool executors, ResidentReservations reservations) {
    this.executors = executors;
    this.reservations = reservations;
  }

  /** Returns whether {@code executor} may call the UDFs of {@code plan}, also in a warm-up. */
  public boolean isAllowed(RemoteExecutor executor, RoutedPlan plan) {
    return executor.canServe(plan.udfPool)
        && (executor.role != ExecutorRole.BORROWED || canBorrow(plan));
  }

  /** This router does not know the pool of another router's worker, unless there is only one. */
  public boolean canBorrow(RoutedPlan plan) {
    return !plan.callsUdf || demandNanosByPool.size() == 1;
  }

  public void updateAssignments(Collection<RoutedPlan> plans) {
    demandNanosByPool.clear();
    for (RoutedPlan plan : plans) {
      if (plan.callsUdf) {
        long recordCount = (long) plan.recentRecordCount + plan.getActiveBacklogCount();
        demandNanosByPool.merge(
            plan.udfPool, (double) plan.estimateNanos(recordCount), Double::sum);
      }
    }
    List<RemoteExecutor> ownExecutors =
        executors.getExecutors().stream()
            .filter(executor -> executor.role != ExecutorRole.BORROWED && !executor.isRetiring)
            .toList();
    executorCountsByPool.clear();
    ownExecutors.forEach(executor -> executorCountsByPool.merge(executor.udfPool, 1, Integer::sum));
    for (RemoteExecutor executor : ownExecutors) {
      if (!reservations.isReserved(executor)) {
        assignExecutor(executor);
      }
    }
  }

  private void assignExecutor(RemoteExecutor executor) {
    boolean isAssigned = !executor.udfPool.equals(UdfPool.NONE);
    if (isAssigned && !demandNanosByPool.containsKey(executor.udfPool)) {
      executor.isRetiring = !demandNanosByPool.isEmpty();
    } else if (demandNanosByPool.size() > 1) {
      UdfPool highestDemandPool =
          Collections.max(
              demandNanosByPool.keySet(),
              Comparator.comparingDouble(pool -> computeDemandPerExecutor(pool, 1)));
      double neededNanos = computeDemandPerExecutor(highestDemandPool, 1);
      if (!isAssigned && neededNanos > 0) {
        executor.udfPool = highestDemandPool;
        executorCountsByPool.merge(highestDemandPool, 1, Integer::sum);
      } else if (neededNanos > MIN_REPLACEMENT_DEMAND_NANOS
          && neededNanos > IMBALANCE_FACTOR * computeDemandPerExecutor(executor.udfPool, 0)) {
        executor.isRetiring = true;
        executorCountsByPool.merge(executor.udfPool, -1, Integer::sum);
      }
    }
  }

  private double computeDemandPerExecutor(UdfPool pool, int addedCount) {
    return demandNanosByPool.getOrDefault(pool, 0.0)
        / (executorCountsByPool.getOrDefault(pool, 0) + addedCount);
  }
}
