package dev.spillway.simulator.workload;

/** A part of the load. A run ends only when all its clients are idle. */
public interface Client {
  /** Called once the cluster has formed and has its catalog. */
  void start();

  /** Called at the end of the load. The client finishes the work that it has begun. */
  void stop();

  boolean isIdle();
}
