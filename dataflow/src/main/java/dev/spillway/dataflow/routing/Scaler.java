package dev.spillway.dataflow.routing;

import static dev.spillway.dataflow.routing.Nanos.SECOND;

import org.jspecify.annotations.Nullable;

/** Computes how many workers the current load needs. See journal/scaler.md for the constants. */
final class Scaler {
  /** From a launch until the worker is useful. A rise is extrapolated this far to trigger. */
  private static final double LEAD_SECONDS = 0.6;

  /** Once triggered, a rise is extrapolated this far, so that one launch covers the peak. */
  private static final double PEAK_SECONDS = 2;

  /** A rise is never extrapolated beyond this multiple of the normal rate. */
  private static final double MAX_PREDICTED_FACTOR = 15;

  /** A rise that uses less of the local capacity than this leaves time to watch it for longer. */
  private static final double MIN_RISE_SHARE = 0.45;

  /**
   * Producers move between partitions, so a node's own rate is noisy. Unless the whole cluster's
   * rate rises, a rise must use this share of the local and the workers' capacity.
   */
  private static final double MIN_UNCONFIRMED_RISE_SHARE = 0.8;

  /** A node follows the cluster's rise only if it gets this much of its usual share of it. */
  private static final double MIN_FOLLOWED_SHARE = 0.7;

  /** The rest absorbs surges, and keeps a worker's time below twice that of its tasks. */
  private static final double TARGET_UTILIZATION = 0.6;

  /** Counts are rounded down after this, because one more of very few workers is mostly idle. */
  private static final double ROUNDING_MARGIN = 0.2;

  private static final double DRAIN_SECONDS = 1;

  /** A backlog that needs no more than this does not justify another worker. */
  private static final double NORMAL_BACKLOG_CORES = 0.3;

  /** The drain time of a backlog that the arrival rate does not explain, as after a failover. */
  private static final double RECOVERY_DRAIN_SECONDS = 2;

  /** The drain time of a backlog without any arrivals, for which producers are probably waiting. */
  private static final double REFUSAL_DRAIN_SECONDS = 0.5;

  /** Below this utilization a backlog is due to the node or the hosts, and launches cannot help. */
  private static final double BUSY_UTILIZATION = 0.7;

  /** The plan collapses only when the demand is this share of the local capacity. */
  private static final double COLLAPSE_SHARE = 0.85;

  /** For this long after the first input, cost, rate and backlog reflect start-up, not load. */
  private static final long START_UP_NANOS = 4 * SECOND;

  /** Below this cost, sending a record and merging its row costs the node as much as the work. */
  private static final double MIN_OFFLOAD_NANOS_PER_RECORD = 100;

  private final ArrivalRate arrivals;
  private final ArrivalRate clusterArrivals;
  private long idleUntilNanos;
  private double demandCores;
  private double peakCores;

  /** The baseline before the current burst. */
  private double normalRate;

  /**
   * What the router has measured.
   *
   * @param backlogNanos the CPU time of committed input that has no partial yet
   * @param localCores the capacity of the resident executors, or 0 if they cannot run the input
   * @param readyWorkerCount the workers that take tasks now
   * @param workerUtilization the share of their time that workers spend on tasks
   * @param isReshaped whether workers are connected or starting
   */
  record Load(
      double nanosPerRecord,
      long backlogNanos,
      double localCores,
      int readyWorkerCount,
      double workerUtilization,
      boolean isReshaped) {}

  Scaler(ArrivalRate arrivals, ArrivalRate clusterArrivals, long nowNanos) {
    this.clusterArrivals = clusterArrivals;
    this.arrivals = arrivals;
    idleUntilNanos = nowNanos;
  }

  /** Returns the cores that the arrival rate needed at the last {@link #computeTarget}. */
  double getDemandCores() {
    return demandCores;
  }

  /** Returns the demand, or the predicted peak of a rise if that is higher. */
  double getNeededCores() {
    return Math.max(demandCores, peakCores);
  }

  /** Returns the number of workers to have now. The caller delays any decrease. */
  int computeTarget(Load load, long nowNanos) {
    double secondsPerRecord = Nanos.toSeconds(load.nanosPerRecord());
    double backlogSeconds = Nanos.toSeconds((double) load.backlogNanos());
    double meanRate = arrivals.getMeanRate(2_000);
    if (meanRate == 0 && load.backlogNanos() == 0) {
      idleUntilNanos = nowNanos;
    }
    // The fleet holds the highest recent target, so during a burst any noise costs workers.
    double rate =
        load.isReshaped()
            ? arrivals.getMeanRate(1_000)
            : Math.max(arrivals.getSustainedRate(), meanRate);
    demandCores = rate * secondsPerRecord;
    boolean isStartingUp = nowNanos - idleUntilNanos < START_UP_NANOS && !load.isReshaped();
    double limitCores =
        load.localCores() * (isStartingUp ? 2 : load.isReshaped() ? COLLAPSE_SHARE : 1);
    peakCores = isStartingUp ? 0 : predictPeakCores(secondsPerRecord, load);
    boolean isOverloaded =
        peakCores > 0
            || demandCores > limitCores
            || backlogSeconds > Math.max(load.localCores(), limitCores) * LEAD_SECONDS;
    if (!isOverloaded || load.nanosPerRecord() < MIN_OFFLOAD_NANOS_PER_RECORD) {
      return load.localCores() == 0 ? 1 : 0;
    }
    boolean areWorkersBusy = load.workerUtilization() >= BUSY_UTILIZATION;
    double drainableSeconds = areWorkersBusy ? backlogSeconds : 0;
    // Input that no executor can take now is a backlog by the time that a new worker is useful.
    double missingCores =
        Math.min(getNeededCores(), arrivals.getMeanRate(100) * secondsPerRecord)
            - load.localCores()
            - load.readyWorkerCount();
    double drainCores =
        areWorkersBusy ? Math.max(backlogSeconds, missingCores * LEAD_SECONDS) / DRAIN_SECONDS : 0;
    int workerCount = getWorkerCount(getNeededCores(), drainCores - NORMAL_BACKLOG_CORES);
    if (arrivals.getMeanRate(500) == 0) {
      return Math.max(workerCount, (int) (backlogSeconds / REFUSAL_DRAIN_SECONDS));
    }
    return demandCores < load.localCores()
        ? Math.max(workerCount, (int) (drainableSeconds / RECOVERY_DRAIN_SECONDS))
        : workerCount;
  }

  /** Returns 0 unless a rise will exceed the local capacity before a worker could be useful. */
  private double predictPeakCores(double secondsPerRecord, Load load) {
    double localCores = load.localCores();
    ArrivalRate.Rise rise = detectRise(secondsPerRecord, localCores + load.readyWorkerCount());
    if (rise != null && !load.isReshaped()) {
      normalRate = rise.baseline();
    }
    if (rise == null
        || rise.rate() * secondsPerRecord < MIN_RISE_SHARE * localCores
        || extrapolate(rise, LEAD_SECONDS) * secondsPerRecord <= localCores) {
      return 0;
    }
    return extrapolate(rise, PEAK_SECONDS) * secondsPerRecord;
  }

  /** Returns this node's share of the cluster's rise, or its own rise if that is much higher. */
  private ArrivalRate.@Nullable Rise detectRise(double secondsPerRecord, double capacityCores) {
    ArrivalRate.Rise ownRise = arrivals.detectRise();
    if (ownRise != null
        && ownRise.rate() * secondsPerRecord < MIN_UNCONFIRMED_RISE_SHARE * capacityCores) {
      ownRise = null;
    }
    ArrivalRate.Rise clusterRise = clusterArrivals.detectRise();
    if (clusterRise == null) {
      return ownRise;
    }
    ArrivalRate.Rise share =
        clusterRise.scale(arrivals.getMeanRate(2_000) / clusterArrivals.getMeanRate(2_000));
    boolean isFollowed = arrivals.getMeanRate(100) >= MIN_FOLLOWED_SHARE * share.rate();
    return isFollowed && (ownRise == null || share.rate() > MIN_FOLLOWED_SHARE * ownRise.rate())
        ? share
        : ownRise;
  }

  private double extrapolate(ArrivalRate.Rise rise, double seconds) {
    double limit = Math.max(rise.rate(), MAX_PREDICTED_FACTOR * normalRate);
    return Math.min(limit, rise.rate() + rise.slope() * seconds);
  }

  private static int getWorkerCount(double cores, double drainCores) {
    double withHeadroom = Math.floor(cores / TARGET_UTILIZATION - ROUNDING_MARGIN);
    // A long backlog at most doubles the workers.
    double withDrain = Math.ceil(cores + Math.clamp(drainCores, 0, Math.max(cores, 2)));
    return Math.max(1, (int) Math.max(withHeadroom, withDrain));
  }
}
