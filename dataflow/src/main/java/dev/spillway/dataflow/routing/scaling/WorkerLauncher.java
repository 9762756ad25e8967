package dev.spillway.dataflow.routing.scaling;

import dev.spillway.worker.protocol.CpuSet;
import dev.spillway.worker.protocol.StartTimeouts;
import java.util.List;

/**
 * A source of short-lived workers: one worker host, or a function platform. Called on the main
 * loop, so no method may block. Any request may be lost, refused or delayed.
 */
public interface WorkerLauncher {
  /** Returns a number that is the same on all nodes, and differs between launchers. */
  long getId();

  /** Returns how many workers of all nodes it can run at full speed. */
  int getCoreCount();

  /** Returns how many more workers it would probably start now. */
  int getFreeSlotCount();

  /** Returns the zone in which its workers run, or an empty string. */
  String getZone();

  default StartTimeouts getStartTimeouts() {
    return StartTimeouts.DEFAULT;
  }

  /** Returns the CPUs on which its workers run. */
  default CpuSet getCpus() {
    return CpuSet.UNKNOWN;
  }

  /** Starts one worker per id. Each dials this node and presents its id. */
  void launchWorkers(List<Long> workerIds);

  /** Ends a worker or cancels its start. An unknown id is ignored. */
  void killWorker(long workerId);
}
