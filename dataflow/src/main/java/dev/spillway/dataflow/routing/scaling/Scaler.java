package dev.spillway.dataflow.routing.scaling;

import static dev.spillway.dataflow.runtime.Nanos.SECOND;

import dev.spillway.dataflow.runtime.Nanos;
import dev.spillway.worker.protocol.ExecutorRole;
import org.jspecify.annotations.Nullable;

/**
 * Computes how many workers the load needs. Routers lend each other their workers, so the demand of
 * the cluster decides, and a node's own only if that is the only one above its capacity. See
 * journal/scaler.md for the constants.
 */
public final class Scaler {
  /** From a launch until the worker is useful. A rise is extrapolated this far to trigger. */
  private static final double LEAD_SECONDS = 0.6;

  /** Once triggered, a rise is extrapolated this far, so that one launch covers the peak. */
  private static final double PEAK_SECONDS = 2;

  /** A rise is never extrapolated beyond this multiple of the normal rate. */
  private static final double MAX_PREDICTED_FACTOR = 15;

  /** A rise that uses less of the local capacity than this leaves time to watch it for longer. */
  private static final double MIN_RISE_SHARE = 0.45;

  /** The rest absorbs surges, and keeps a worker's time below twice that of its tasks. */
  private static final double TARGET_UTILIZATION = 0.65;

  public static final double DRAIN_SECONDS = 0.5;

  /** Below this utilization a backlog is due to the node or the hosts, and launches cannot help. */
  private static final double BUSY_UTILIZATION = 0.7;

  /** The plan collapses only when the demand is this share of the local capacity. */
  private static final double COLLAPSE_SHARE = 0.85;

  /** For this long after the first input, cost, rate and backlog reflect start-up, not load. */
  private static final long START_UP_NANOS = 4 * SECOND;

  /** Below this cost, sending a record and merging its row costs the node as much as the work. */
  private static final double MIN_OFFLOAD_NANOS_PER_RECORD = 100;

  private final ArrivalRate ownArrivals;
  private final ArrivalRate clusterArrivals;
  private final BacklogTrend trend;
  private long idleUntilNanos;
  private double ownCores;
  private double meanCores;

  /** The cluster's baseline before the current burst. */
  private double normalRate;

  /**
   * What the router has measured.
   *
   * @param nanosPerRecord the cost of a record in the cluster's mix of tables
   * @param backlogNanos the CPU time of this node's committed input that has no partial yet
   * @param localCores the capacity of the resident executors, or 0 if they cannot run the input
   * @param headroomCores the cores that they can use without saturating this node
   * @param readyWorkerCount its own workers that take tasks now
   * @param borrowableWorkerCount the other routers' workers that it can ask
   * @param canBorrow whether such workers may run all of its plans
   * @param workerUtilization the share of their time that its own workers spend on tasks
   * @param isWarmingUp whether most of its own workers are still cold
   * @param isReshaped whether its own workers are connected or starting
   */
  public record Load(
      int nodeCount,
      double nanosPerRecord,
      long backlogNanos,
      double localCores,
      double headroomCores,
      int readyWorkerCount,
      int borrowableWorkerCount,
      boolean canBorrow,
      double workerUtilization,
      boolean isWarmingUp,
      boolean isReshaped) {}

  /**
   * The workers to have now. The fleet delays any decrease.
   *
   * @param clusterCount the workers of all nodes, of which this router owns an equal share
   * @param ownCount the workers that this router needs in any case
   */
  public record Target(int clusterCount, int ownCount) {}

  public Scaler(ArrivalRate ownArrivals, ArrivalRate clusterArrivals, long nowNanos) {
    this.ownArrivals = ownArrivals;
    this.clusterArrivals = clusterArrivals;
    idleUntilNanos = nowNanos;
    trend = new BacklogTrend(nowNanos);
  }

  /** Returns the cores that this node's arrivals needed at the last {@link #computeTarget}. */
  public double getOwnCores() {
    return ownCores;
  }

  /** Returns the higher of this node's demand and the mean demand of all nodes. */
  public double getDemandCores() {
    return Math.max(ownCores, meanCores);
  }

  public Target computeTarget(Load load, long nowNanos) {
    Target target = estimateTarget(load, nowNanos);
    int minCount =
        trend.computeMinWorkerCount(
            load.backlogNanos(),
            load.readyWorkerCount(),
            load.workerUtilization() >= BUSY_UTILIZATION && !load.isWarmingUp(),
            nowNanos);
    return new Target(target.clusterCount(), Math.max(target.ownCount(), minCount));
  }

  private Target estimateTarget(Load load, long nowNanos) {
    if (clusterArrivals.getMeanRate(2_000) == 0 && load.backlogNanos() == 0) {
      idleUntilNanos = nowNanos;
    }
    double secondsPerRecord = Nanos.toSeconds(load.nanosPerRecord());
    // The fleet holds the highest recent target, so during a burst any noise costs workers.
    double clusterRate =
        load.isReshaped()
            ? clusterArrivals.getMeanRate(1_000)
            : Math.max(clusterArrivals.getSustainedRate(), clusterArrivals.getMeanRate(2_000));
    meanCores = clusterRate * secondsPerRecord / load.nodeCount();
    // Producers move between partitions, so a node's own rate counts only if it has lasted.
    ownCores =
        Math.min(ownArrivals.getMeanRate(2_000), ownArrivals.getMeanRate(500)) * secondsPerRecord;
    if (load.nanosPerRecord() < MIN_OFFLOAD_NANOS_PER_RECORD && load.nanosPerRecord() > 0) {
      return new Target(0, load.localCores() == 0 ? 1 : 0);
    }

    boolean isStartingUp = nowNanos - idleUntilNanos < START_UP_NANOS && !load.isReshaped();
    double limitFactor = isStartingUp ? 2 : load.isReshaped() ? COLLAPSE_SHARE : 1;
    double limitCores = load.localCores() * limitFactor;
    ArrivalRate.Rise rise = isStartingUp ? null : detectRise(load);
    double meanPeakCores = predictCores(rise, 1.0 / load.nodeCount(), load);

    if (meanPeakCores > 0 || (meanCores > limitCores && load.localCores() > 0)) {
      double cores = Math.max(meanCores, meanPeakCores);
      double currentCores = clusterArrivals.getMeanRate(100) * secondsPerRecord / load.nodeCount();
      double drainCores = computeDrainCores(load, limitCores - Math.min(cores, currentCores));
      // The part of the cluster's workers that this router cannot borrow.
      double unreachableShare =
          load.canBorrow()
              ? Math.max(0, 1 - (double) ExecutorRole.MAX_ROUTERS_PER_WORKER / load.nodeCount())
              : 1;
      double excessCores = Math.max(0, ownCores - cores) * unreachableShare;
      // A backlog at most doubles the workers, unless it keeps growing.
      double ownCount =
          cores + excessCores / TARGET_UTILIZATION + Math.min(drainCores, Math.max(cores, 2));
      return new Target(getWorkerCount(cores * load.nodeCount()), Math.max(1, (int) ownCount));
    }

    double drainCores = computeDrainCores(load, Math.max(load.localCores(), limitCores));
    double cores = Math.max(ownCores, predictCores(rise, getOwnShare(rise), load));
    boolean isSaturated = !isStartingUp && ownCores > load.headroomCores() * limitFactor;
    return cores > limitCores || isSaturated || drainCores > 0 || load.localCores() == 0
        ? new Target(0, Math.max(getWorkerCount(cores), (int) (cores + drainCores)))
        : new Target(0, 0);
  }

  /**
   * Returns the cores for the backlog that will exist when a new worker is useful.
   *
   * @param spareLocalCores the local capacity less the demand, which may be negative
   */
  private static double computeDrainCores(Load load, double spareLocalCores) {
    double spareCores =
        spareLocalCores
            + load.readyWorkerCount()
            + load.borrowableWorkerCount() * Math.max(0, 1 - load.workerUtilization());
    double remainingSeconds =
        Nanos.toSeconds((double) load.backlogNanos()) - spareCores * LEAD_SECONDS;
    return load.workerUtilization() < BUSY_UTILIZATION
        ? 0
        : Math.max(0, remainingSeconds) / DRAIN_SECONDS;
  }

  private ArrivalRate.@Nullable Rise detectRise(Load load) {
    ArrivalRate.Rise rise = clusterArrivals.detectRise();
    if (rise != null && !load.isReshaped()) {
      normalRate = rise.baseline();
    }
    return rise;
  }

  private double getOwnShare(ArrivalRate.@Nullable Rise rise) {
    return rise == null ? 0 : Math.min(1, ownArrivals.getSustainedRate() / rise.rate());
  }

  /**
   * Returns the peak demand of {@code share} of the cluster's rise, or 0 unless that will exceed
   * the local capacity before a worker could be useful.
   */
  private double predictCores(ArrivalRate.@Nullable Rise rise, double share, Load load) {
    double coresPerRate = share * Nanos.toSeconds(load.nanosPerRecord());
    if (rise == null
        || rise.rate() * coresPerRate < MIN_RISE_SHARE * load.localCores()
        || extrapolate(rise, LEAD_SECONDS) * coresPerRate <= load.localCores()) {
      return 0;
    }
    return extrapolate(rise, PEAK_SECONDS) * coresPerRate;
  }

  private double extrapolate(ArrivalRate.Rise rise, double seconds) {
    double limit = Math.max(rise.rate(), MAX_PREDICTED_FACTOR * normalRate);
    return Math.min(limit, rise.rate() + rise.slope() * seconds);
  }

  private static int getWorkerCount(double cores) {
    return (int) Math.max(1, Math.max(Math.ceil(cores), cores / TARGET_UTILIZATION));
  }
}
