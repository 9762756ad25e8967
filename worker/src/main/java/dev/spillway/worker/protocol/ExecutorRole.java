package dev.spillway.worker.protocol;

/** What an executor is to the router at the other end of a connection. */
public enum ExecutorRole {
  /** A child of the router's node, which serves no other. */
  RESIDENT,

  /** A worker that this router counts, replaces and retires. */
  OWNED,

  /** Another router's worker, which takes tasks from this one while it lends its lease. */
  BORROWED;

  /** Bounds the connections of a large cluster: 400 workers have 50 to each of 64 nodes. */
  public static final int MAX_ROUTERS_PER_WORKER = 8;
}
