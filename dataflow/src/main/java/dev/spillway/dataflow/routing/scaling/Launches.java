package dev.spillway.dataflow.routing.scaling;

import static dev.spillway.dataflow.runtime.Nanos.MILLISECOND;
import static dev.spillway.dataflow.runtime.Nanos.SECOND;

import dev.spillway.dataflow.routing.executor.RouterMetrics;
import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.membership.Membership;
import dev.spillway.worker.protocol.CpuSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;

/** The launchers, and the workers that they have been asked for and that have not connected. */
public final class Launches {
  /** For this long after a late or failed launch, other launchers are preferred. */
  private static final long PENALTY_NANOS = 3 * SECOND;

  /** A launcher that has just refused is not asked again at once. */
  private static final long BACKOFF_NANOS = 100 * MILLISECOND;

  private final RouterMetrics metrics;
  private final List<Source> sources = new ArrayList<>();
  private final SequencedMap<Long, Launch> launchesByWorkerId = new LinkedHashMap<>();
  private final Map<Long, Source> sourcesByConnectedWorkerId = new HashMap<>();
  private final HostRotation rotation = new HostRotation();
  private int lastWorkerNumber;

  private static final class Source {
    final WorkerLauncher launcher;
    long penaltyEndNanos;
    long backoffEndNanos;

    Source(WorkerLauncher launcher, long nowNanos) {
      this.launcher = launcher;
      penaltyEndNanos = nowNanos;
      backoffEndNanos = nowNanos;
    }
  }

  private record Launch(Source source, long requestNanos, boolean isTicketRedeemed) {
    boolean isLate(long nowNanos) {
      return nowNanos - requestNanos
          >= source.launcher.getStartTimeouts().lateMillis() * MILLISECOND;
    }

    boolean hasTimedOut(long nowNanos) {
      return nowNanos - requestNanos
          >= source.launcher.getStartTimeouts().cancelMillis() * MILLISECOND;
    }
  }

  public Launches(RouterMetrics metrics) {
    this.metrics = metrics;
  }

  public void addLauncher(WorkerLauncher launcher, long nowNanos) {
    sources.add(new Source(launcher, nowNanos));
  }

  public void removeLauncher(WorkerLauncher launcher) {
    sources.removeIf(source -> source.launcher.equals(launcher));
    launchesByWorkerId.values().removeIf(launch -> launch.source().launcher.equals(launcher));
    sourcesByConnectedWorkerId.values().removeIf(source -> source.launcher.equals(launcher));
  }

  long getCoreCount() {
    long count = 0;
    for (Source source : sources) {
      count += source.launcher.getCoreCount();
    }
    return count;
  }

  /** Returns whether some launcher's workers run on none of {@code cpus}. */
  public boolean hasLauncherOutside(CpuSet cpus) {
    return sources.stream().anyMatch(source -> !source.launcher.getCpus().overlaps(cpus));
  }

  public int getPendingCount() {
    return launchesByWorkerId.size();
  }

  public int getTimelyCount(long nowNanos) {
    int count = 0;
    for (Launch launch : launchesByWorkerId.values()) {
      count += launch.isLate(nowNanos) ? 0 : 1;
    }
    return count;
  }

  /**
   * Asks for up to {@code workerCount} workers: in this node's zone, then in the others, and last
   * from launchers that were late. Within each of these, a {@link HostRotation} spreads them.
   */
  void launchWorkers(int workerCount, int incarnation, Membership membership, long nowNanos) {
    String zone = membership.findByIncarnation(incarnation).map(Member::getZone).orElse("");
    Predicate<Source> isTimely = source -> source.penaltyEndNanos - nowNanos <= 0;
    Predicate<Source> isLocal = source -> source.launcher.getZone().equals(zone);
    List<Integer> zoneIncarnations =
        membership.getLiveMembers().stream()
            .filter(node -> node.getZone().equals(zone))
            .map(Member::incarnation)
            .toList();
    double offset =
        (double) zoneIncarnations.indexOf(incarnation) / Math.max(1, zoneIncarnations.size());
    int missingCount = workerCount;
    if (!zone.isEmpty()) {
      // Rounding the running total keeps the share when workers are launched one at a time.
      double share = computeLocalShare(zone, membership);
      int localCount =
          (int)
              (Math.round(share * (lastWorkerNumber + workerCount))
                  - Math.round(share * lastWorkerNumber));
      missingCount -= launchFrom(isTimely.and(isLocal), localCount, incarnation, offset, nowNanos);
      missingCount -=
          launchFrom(isTimely.and(isLocal.negate()), missingCount, incarnation, offset, nowNanos);
    }
    missingCount -= launchFrom(isTimely, missingCount, incarnation, offset, nowNanos);
    launchFrom(isTimely.negate(), missingCount, incarnation, offset, nowNanos);
  }

  /**
   * Returns the share of this node's workers that {@code zone} can run. It is below 1 if the zone
   * has fewer cores per node than the cluster, whose other hosts would otherwise stay idle.
   */
  private double computeLocalShare(String zone, Membership membership) {
    List<Member> nodes = membership.getLiveMembers();
    long zoneNodeCount = nodes.stream().filter(node -> node.getZone().equals(zone)).count();
    long zoneCoreCount =
        sources.stream()
            .filter(source -> source.launcher.getZone().equals(zone))
            .mapToLong(source -> source.launcher.getCoreCount())
            .sum();
    return Math.min(
        1, (double) zoneCoreCount * nodes.size() / Math.max(1, zoneNodeCount * getCoreCount()));
  }

  /** Lets the next launches start at this router's first host again. */
  void resetRotation() {
    rotation.reset();
  }

  public boolean redeemTicket(long workerId) {
    Launch launch = launchesByWorkerId.get(workerId);
    if (launch == null || launch.isTicketRedeemed()) {
      return false;
    }
    launchesByWorkerId.put(workerId, new Launch(launch.source(), launch.requestNanos(), true));
    return true;
  }

  /** Ends the launch of a worker that has connected. Returns false if none was pending. */
  boolean complete(long workerId, long nowNanos) {
    Launch launch = launchesByWorkerId.remove(workerId);
    if (launch != null) {
      sourcesByConnectedWorkerId.put(workerId, launch.source());
      metrics.workerStartSeconds.observe(
          Nanos.toSeconds((double) (nowNanos - launch.requestNanos())));
    }
    return launch != null;
  }

  /** Prefers other launchers to the one that has started the connected {@code workerId}. */
  void penalizeLauncherOf(long workerId, long nowNanos) {
    Source source = sourcesByConnectedWorkerId.get(workerId);
    if (source != null) {
      source.penaltyEndNanos = nowNanos + PENALTY_NANOS;
    }
  }

  /** Ends the launch of a worker that was refused or has exited. */
  public void fail(long workerId, long nowNanos) {
    sourcesByConnectedWorkerId.remove(workerId);
    Launch launch = launchesByWorkerId.remove(workerId);
    if (launch != null) {
      metrics.failedLaunches.inc();
      launch.source().penaltyEndNanos = nowNanos + PENALTY_NANOS;
      launch.source().backoffEndNanos = nowNanos + BACKOFF_NANOS;
    }
  }

  /** Penalizes the launchers of late launches, and cancels those that have timed out. */
  void checkTimeouts(long nowNanos) {
    for (Map.Entry<Long, Launch> entry : List.copyOf(launchesByWorkerId.entrySet())) {
      Launch launch = entry.getValue();
      if (launch.hasTimedOut(nowNanos)) {
        fail(entry.getKey(), nowNanos);
        launch.source().launcher.killWorker(entry.getKey());
      } else if (launch.isLate(nowNanos)) {
        launch.source().penaltyEndNanos = nowNanos + PENALTY_NANOS;
      }
    }
  }

  /** Cancels the oldest pending launches, until at most {@code keptCount} remain. */
  void cancelLaunches(int keptCount) {
    while (launchesByWorkerId.size() > keptCount) {
      Map.Entry<Long, Launch> oldest = launchesByWorkerId.pollFirstEntry();
      oldest.getValue().source().launcher.killWorker(oldest.getKey());
    }
  }

  /** Asks every launcher, because a worker taken over from another node has no known origin. */
  public void killWorker(long workerId) {
    sourcesByConnectedWorkerId.remove(workerId);
    sources.forEach(source -> source.launcher.killWorker(workerId));
  }

  private int launchFrom(
      Predicate<Source> isSelected,
      int workerCount,
      int incarnation,
      double offset,
      long nowNanos) {
    List<Source> candidates =
        sources.stream()
            .filter(source -> source.backoffEndNanos - nowNanos <= 0)
            .filter(isSelected)
            .toList();
    Map<WorkerLauncher, Integer> counts =
        rotation.assignLaunches(
            candidates.stream().map(source -> source.launcher).toList(), workerCount, offset);
    int launchCount = 0;
    for (Source source : candidates) {
      int count = counts.getOrDefault(source.launcher, 0);
      if (count > 0) {
        requestWorkers(source, count, incarnation, nowNanos);
        launchCount += count;
      }
    }
    return launchCount;
  }

  private void requestWorkers(Source source, int workerCount, int incarnation, long nowNanos) {
    List<Long> workerIds = new ArrayList<>();
    for (int index = 0; index < workerCount; index++) {
      long workerId = ((long) incarnation << Integer.SIZE) + ++lastWorkerNumber;
      workerIds.add(workerId);
      launchesByWorkerId.put(workerId, new Launch(source, nowNanos, false));
    }
    metrics.launches.inc(workerCount);
    source.launcher.launchWorkers(workerIds);
  }
}
