package dev.spillway.dataflow.routing.scaling;

/**
 * The CPU time that ingest, merges, state and other processes leave to the resident executors. See
 * journal/saturated-nodes.md.
 */
public final class NodeHeadroom {
  public static final long SAMPLE_MILLIS = 200;

  /** Above this utilization, each step of a window waits for a core. */
  private static final double MAX_UTILIZATION = 0.8;

  /** Moving a smaller share of the node's cores to workers would free too little. */
  private static final double MIN_HEADROOM_SHARE = 0.05;

  /** Averages over about a second, because most of a node's work follows a window's end. */
  private static final double SAMPLE_WEIGHT = 0.25;

  private final double nodeCores;
  private double busyShare;

  public NodeHeadroom(double nodeCores) {
    this.nodeCores = nodeCores;
  }

  /** Takes the share of the last {@link #SAMPLE_MILLIS} that resident executors could not have. */
  public void addSample(double sampleBusyShare) {
    busyShare += SAMPLE_WEIGHT * (sampleBusyShare - busyShare);
  }

  public double getCores() {
    return nodeCores * Math.max(MIN_HEADROOM_SHARE, MAX_UTILIZATION - busyShare);
  }
}
