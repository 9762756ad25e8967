package dev.spillway.simulator.environment;

/** The condition of the machine on which some processes run. A new one is healthy. */
public final class Host {
  private final HostCpus cpus = new HostCpus();
  private long sendDelayNanos;
  private long diskDelayNanos;
  private long cutOffEndNanos;

  public HostCpus getCpus() {
    return cpus;
  }

  /** Delays everything that is sent to other hosts by {@code nanos} more. */
  public void setSendDelayNanos(long nanos) {
    sendDelayNanos = nanos;
  }

  /** Delays each task of a disk thread by {@code nanos} more. */
  public void setDiskDelayNanos(long nanos) {
    diskDelayNanos = nanos;
  }

  /**
   * Until {@code endNanos}, peer messages are dropped and connections to other hosts are silent.
   */
  public void cutOffUntil(long endNanos) {
    cutOffEndNanos = endNanos;
  }

  long getDiskDelayNanos() {
    return diskDelayNanos;
  }

  long getSendDelayNanos() {
    return sendDelayNanos;
  }

  boolean isCutOff(long nowNanos) {
    return nowNanos < cutOffEndNanos;
  }

  /** Returns what the hosts' conditions add to the delay of a TCP segment to {@code receiver}. */
  long getExtraDelayNanos(Host receiver, long nowNanos) {
    long reachableNanos = Math.max(nowNanos, Math.max(cutOffEndNanos, receiver.cutOffEndNanos));
    return equals(receiver) ? 0 : reachableNanos - nowNanos + sendDelayNanos;
  }
}
