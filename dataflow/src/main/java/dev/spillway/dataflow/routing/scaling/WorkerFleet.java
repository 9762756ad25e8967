package dev.spillway.dataflow.routing.scaling;

import static dev.spillway.dataflow.runtime.Nanos.SECOND;

import dev.spillway.dataflow.routing.executor.ExecutorPool;
import dev.spillway.dataflow.routing.executor.RemoteExecutor;
import dev.spillway.dataflow.routing.executor.RouterMetrics;
import dev.spillway.dataflow.routing.task.RouterEnvironment;
import dev.spillway.log.state.command.Member;
import dev.spillway.worker.protocol.ExecutorRole;
import java.util.Comparator;
import java.util.List;

/** Brings the number of workers to the scaler's target: up at once, down after a hold time. */
public final class WorkerFleet {
  private static final double SLOW_WORKER_FACTOR = 2.5;
  private static final double SURPLUS_START_CORE_SHARE = 0.25;

  private final Limits limits;
  private final RouterEnvironment cluster;
  private final ExecutorPool pool;
  private final Launches launches;
  private final RouterMetrics metrics;
  private final TargetHold hold;
  private long lastSlowRetirementNanos;
  private boolean isExhausted;
  private boolean isDemandAboveLocalCores;

  /** The worker counts of the whole cluster, as {@code RouterConfig} defines them. */
  public record Limits(int minWorkers, int maxWorkers, int forcedWorkers) {}

  public WorkerFleet(
      Limits limits,
      RouterEnvironment cluster,
      ExecutorPool pool,
      Launches launches,
      RouterMetrics metrics,
      long nowNanos) {
    this.limits = limits;
    this.cluster = cluster;
    this.pool = pool;
    this.launches = launches;
    this.metrics = metrics;
    hold = new TargetHold(nowNanos);
    lastSlowRetirementNanos = nowNanos;
  }

  /** Returns whether workers run for a burst, and not only for {@code limits.minWorkers()}. */
  public boolean isReshaped() {
    return getSize() > (isDemandAboveLocalCores ? 0 : getShare(limits.minWorkers()));
  }

  private int getSize() {
    return pool.getWorkerCount() + launches.getPendingCount();
  }

  /** Registers a worker that has just joined the pool. */
  public void admitWorker(RemoteExecutor worker, long nowNanos) {
    if (!launches.complete(worker.workerId, nowNanos)) {
      // It comes from a lost node, whose load is about to follow.
      worker.assumeWarm(1);
      hold.recordTarget(pool.getWorkerCount(), nowNanos);
    }
  }

  /** Returns this node's part of the workers that all hosts can run at full speed. */
  public double getHostCores() {
    return launches.getCoreCount()
        * pool.getWorkersPerCore()
        / Math.max(1, cluster.getMembership().getLiveMembers().size());
  }

  /** Returns whether the limit or the launchers keep the fleet below the scaler's target. */
  public boolean isExhausted() {
    return isExhausted;
  }

  /** Passes the measured demand to the hold, which recognizes repeated bursts by it. */
  public void recordDemand(double demandCores, double localCores, long nowNanos) {
    hold.recordDemand(demandCores, localCores, nowNanos);
  }

  /** Launches workers, or marks some as retiring. */
  public void resize(Scaler.Target demand, long nowNanos) {
    int neededCount = Math.max(getShare(demand.clusterCount()), demand.ownCount());
    isDemandAboveLocalCores = neededCount > 0;
    int scalerTarget = Math.max(neededCount, getShare(limits.minWorkers()));
    metrics.targetWorkers.set(scalerTarget);
    if (scalerTarget == 0 && getSize() == 0) {
      return;
    }
    int limit = getShare(limits.maxWorkers());
    boolean isForced = neededCount > 0 && limits.forcedWorkers() > 0;
    int target = Math.min(limit, isForced ? getShare(limits.forcedWorkers()) : scalerTarget);
    hold.recordTarget(target, nowNanos);
    launches.checkTimeouts(nowNanos);
    List<RemoteExecutor> workers = pool.getUsableExecutors(ExecutorRole.OWNED, nowNanos);
    int usefulCount = getUsefulCount(demand);
    boolean isOversubscribed = Math.max(target, workers.size()) > usefulCount;
    for (int index = 0; index < workers.size(); index++) {
      workers.get(index).isSurplus = isOversubscribed && index >= scalerTarget;
    }
    int allowedCount = isForced ? getForcedLimit(scalerTarget, usefulCount, nowNanos) : usefulCount;
    int missingCount =
        Math.min(target, allowedCount) - workers.size() - launches.getTimelyCount(nowNanos);
    // When many workers seem stalled at once, the cause is the node or the network, so only a few
    // are replaced.
    int stalledCount = pool.getWorkerCount() - workers.size();
    // Those that lack a table, a jar or a fast link are all replaced if other workers have it. They
    // may be
    // loading it, as their replacements would, so the fleet at most doubles.
    List<RemoteExecutor> incapableWorkers = pool.listWorkersWithoutResources();
    long provenCount = workers.stream().filter(RemoteExecutor::hasRunTask).count();
    int replacedCount =
        1 + target / 4 + (provenCount > 0 ? Math.min(target, incapableWorkers.size()) : 0);
    int unreplacedCount = Math.max(0, stalledCount - replacedCount);
    incapableWorkers.forEach(worker -> launches.penalizeLauncherOf(worker.workerId, nowNanos));
    // When nodes return, the others exceed their smaller shares until their workers have retired.
    int launchLimit = Math.min(limit, limits.maxWorkers() - cluster.getPeerWorkerCount());
    int launchCount =
        Math.min(
            missingCount - unreplacedCount,
            launchLimit - pool.getWorkerCount() - launches.getPendingCount());
    if (launchCount > 0) {
      if (getSize() == 0) {
        launches.resetRotation();
      }
      launches.launchWorkers(
          launchCount, cluster.getIncarnation(), cluster.getMembership(), nowNanos);
      // A replacement is kept for the hold time, even if the stalled worker comes back.
      hold.recordTarget(pool.getWorkerCount() + launches.getTimelyCount(nowNanos), nowNanos);
    }
    isExhausted = pool.getWorkerCount() + launches.getTimelyCount(nowNanos) < scalerTarget;
    int keptCount = Math.min(limit, hold.getHeldCount());
    launches.cancelLaunches(keptCount == 0 ? 0 : Math.max(0, limit - pool.getWorkerCount()));
    retireWorkers(workers, keptCount, nowNanos);
    for (RemoteExecutor worker : incapableWorkers) {
      worker.isRetiring =
          provenCount >= Math.min(target, allowedCount) || worker.deferrals.hasStaleMirror();
    }
  }

  /** On hosts without a free core, a further start only takes time from the running workers. */
  private int getUsefulCount(Scaler.Target demand) {
    int clusterCount = (int) Math.round(launches.getCoreCount() * pool.getWorkersPerCore());
    // Nodes that launch at once see each other's workers too late, so each takes only twice its
    // share.
    int freeCount =
        demand.clusterCount() > 0
            ? 0
            : Math.min(2 * getShare(clusterCount), clusterCount - cluster.getPeerWorkerCount());
    return Math.max(1, Math.max(getShare(clusterCount), freeCount));
  }

  /**
   * Returns how many forced workers may be connected or starting. The needed ones start at once,
   * and the surplus a few at a time, because each start occupies a core. See journal/onset.md.
   */
  private int getForcedLimit(int neededCount, int usefulCount, long nowNanos) {
    int startCount = (int) Math.ceil(SURPLUS_START_CORE_SHARE * usefulCount);
    return Math.max(
        Math.min(neededCount, usefulCount),
        pool.getReadyCount(ExecutorRole.OWNED, nowNanos) + startCount);
  }

  private void retireWorkers(List<RemoteExecutor> workers, int keptCount, long nowNanos) {
    workers.sort(
        Comparator.comparing(RemoteExecutor::isCold)
            .thenComparingDouble(RemoteExecutor::getSlowdown));
    if (workers.size() > keptCount) {
      workers.subList(keptCount, workers.size()).forEach(worker -> worker.isRetiring = true);
    } else if (nowNanos - lastSlowRetirementNanos >= SECOND) {
      retireSlowWorker(workers.stream().filter(worker -> !worker.isCold()).toList(), nowNanos);
    }
  }

  /** Compares with the median, so that an overloaded host does not get its workers replaced. */
  private void retireSlowWorker(List<RemoteExecutor> sortedWorkers, long nowNanos) {
    if (sortedWorkers.size() < 2) {
      return;
    }
    double median = sortedWorkers.get((sortedWorkers.size() - 1) / 2).getSlowdown();
    if (sortedWorkers.getLast().getSlowdown() > SLOW_WORKER_FACTOR * Math.max(1, median)) {
      sortedWorkers.getLast().isRetiring = true;
      lastSlowRetirementNanos = nowNanos;
      metrics.slowWorkers.inc();
    }
  }

  /** Returns this node's part of a cluster-wide count. The parts of the live nodes add up to it. */
  private int getShare(int clusterCount) {
    List<Member> members = cluster.getMembership().getLiveMembers();
    for (int rank = 0; rank < members.size(); rank++) {
      if (members.get(rank).incarnation() == cluster.getIncarnation()) {
        return clusterCount / members.size() + (rank < clusterCount % members.size() ? 1 : 0);
      }
    }
    return 0;
  }
}
