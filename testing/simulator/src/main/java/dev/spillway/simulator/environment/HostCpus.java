package dev.spillway.simulator.environment;

import java.util.random.RandomGenerator;

/**
 * The CPUs of one host. Until {@link #setContention} is called they are unlimited, and no thread
 * stalls. After that, each thread has its own stalls, whose share grows with the host's load.
 */
public final class HostCpus {
  /** The part of the steal time that an idle host has too. */
  private static final double IDLE_STEAL_FACTOR = 0.3;

  /** The kernel and the network add this much to the load of each thread that computes. */
  private static final double LOAD_FACTOR = 1.12;

  private static final double MAX_STALL_SHARE = 0.9;

  /** Each packet passes a kernel thread and a network thread. */
  private final StallSchedule[] networkStalls = {new StallSchedule(), new StallSchedule()};

  private double coreCount = Double.POSITIVE_INFINITY;
  private double stealShare;
  private double fixedLoadCores;
  private double loadCores;

  /**
   * Limits the host to {@code coreCount} cores.
   *
   * @param stealShare the share of their time that the hypervisor takes at full load
   * @param fixedLoadCores the load of the threads whose CPU time the simulator does not charge
   */
  public void setContention(double coreCount, double stealShare, double fixedLoadCores) {
    this.coreCount = coreCount;
    this.stealShare = stealShare;
    this.fixedLoadCores = fixedLoadCores;
  }

  /** Counts threads that start to compute, or that stop if {@code cores} is negative. */
  public void addLoad(double cores) {
    loadCores += cores;
  }

  boolean isLimited() {
    return Double.isFinite(coreCount);
  }

  /** Returns the share of the time for which a runnable thread waits. */
  double getStallShare() {
    if (!isLimited()) {
      return 0;
    }
    double availableShare =
        Math.min(1, coreCount * (1 - stealShare) / (fixedLoadCores + LOAD_FACTOR * loadCores));
    return Math.min(MAX_STALL_SHARE, 1 - availableShare * (1 - IDLE_STEAL_FACTOR * stealShare));
  }

  /** Returns how long a packet waits for this host's threads. */
  long getNetworkDelayNanos(long nowNanos, RandomGenerator random) {
    long delayNanos = 0;
    for (StallSchedule stalls : networkStalls) {
      delayNanos += stalls.getDelayNanos(nowNanos, getStallShare(), random);
    }
    return delayNanos;
  }
}
