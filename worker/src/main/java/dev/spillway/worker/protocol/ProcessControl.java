package dev.spillway.worker.protocol;

/**
 * The lines between a launcher and a worker process that it has started. Spaces separate the words.
 *
 * <pre>
 * Standard input
 *   warm-up MESSAGE...            sets the router messages, in Base64, that later workers warm up on
 *   start CREDENTIAL ADDRESS...   adds a worker, which belongs to the first node
 *   stop WORKER_ID                ends a worker
 *   nodes ADDRESS...              lists the live nodes; a worker leaves a node that is missing
 * Standard output
 *   spillway-ended-workers WORKER_ID...   after each worker's end, and as a heartbeat
 *   spillway-failed-call                  a UDF call has thrown, which ends a shared worker
 * </pre>
 *
 * <p>Credentials are not in the environment, where other processes could read them.
 */
public final class ProcessControl {
  public static final String WARM_UP = "warm-up";
  public static final String START = "start";
  public static final String STOP = "stop";
  public static final String LIVE_NODES = "nodes";

  /** Native code and the JVM write to the same stream, so other text may precede this word. */
  public static final String ENDED_WORKERS = "spillway-ended-workers";

  public static final String FAILED_CALL = "spillway-failed-call";

  public static final long HEARTBEAT_INTERVAL_MILLIS = 100;

  private ProcessControl() {}
}
