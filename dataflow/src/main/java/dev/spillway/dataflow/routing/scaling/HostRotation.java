package dev.spillway.dataflow.routing.scaling;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Spreads the launches of all routers evenly over the cores of the worker hosts, without messages
 * between the routers. A host with more workers than cores slows all of them down.
 *
 * <p>Each router visits the launchers in the order of their ids, and starts at an offset that
 * follows from its rank. For example, with 4 routers and 8 equal hosts, the routers start at hosts
 * 0, 2, 4 and 6. If each launches 6 workers, every host gets 3.
 */
public final class HostRotation {
  private final Map<WorkerLauncher, Integer> launchCounts = new HashMap<>();

  /** Starts again at the offset, because the router has no workers left. */
  public void reset() {
    launchCounts.clear();
  }

  /**
   * Returns how many of {@code workerCount} workers each launcher starts, within its free slots.
   *
   * @param offset this router's rank divided by the number of routers
   */
  public Map<WorkerLauncher, Integer> assignLaunches(
      Collection<WorkerLauncher> launchers, int workerCount, double offset) {
    List<WorkerLauncher> order = new ArrayList<>(launchers);
    order.sort(Comparator.comparingLong(WorkerLauncher::getId));
    Collections.rotate(order, -(int) (offset * order.size()));
    Map<WorkerLauncher, Integer> counts = new HashMap<>();
    for (int index = 0; index < workerCount; index++) {
      order.stream()
          .filter(launcher -> counts.getOrDefault(launcher, 0) < launcher.getFreeSlotCount())
          .min(Comparator.comparingDouble(this::getNextLaunchesPerCore))
          .ifPresent(
              launcher -> {
                counts.merge(launcher, 1, Integer::sum);
                launchCounts.merge(launcher, 1, Integer::sum);
              });
    }
    return counts;
  }

  private double getNextLaunchesPerCore(WorkerLauncher launcher) {
    return (launchCounts.getOrDefault(launcher, 0) + 0.5) / launcher.getCoreCount();
  }
}
