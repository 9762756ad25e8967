package dev.spillway.simulator.cluster;

import java.util.EnumSet;
import java.util.Set;

/** The faults and operator actions that {@link FaultInjector} draws from. */
public enum Fault {
  KILL_NODE,
  /** Power loss of one machine, at once or in the middle of a disk operation. */
  CUT_POWER,
  CUT_ALL_POWER,
  PAUSE_NODE,
  /** Cuts one node off in one or both directions. */
  ISOLATE_NODE,
  /** Blocks random directed links. */
  PARTITION,
  /** One node's links lose 5 to 40% of their packets, which stalls them repeatedly. */
  LOSE_PACKETS,
  /** Reports a closed connection from a node that is alive. */
  FALSE_DISCONNECT,
  /** Steps one node's wall clock by up to an hour. */
  STEP_CLOCK,
  EMPTY_DISK,
  OLD_DISK,
  /** Leaves the latest commits only on a leader that is cut off: one voter lags, one rolls back. */
  STALE_QUORUM,
  FLIP_BITS,
  /** Two of five or more nodes lose their power and their disks at the same moment. */
  EMPTY_TWO_DISKS,
  /** Reads of chunk files fail for a while, on one machine or on all. */
  FAIL_READS,
  FILL_DISK,
  /** Kills a worker or a resident executor, or cuts its power. */
  KILL_WORKER,
  /** Pauses a worker, which later answers tasks that have been reassigned. */
  PAUSE_WORKER,
  KILL_LAUNCHER,
  ADD_NODE,
  DRAIN_NODE,
  /** Creates or drops a view. */
  CHANGE_CATALOG,
  /** Cuts all nodes of one zone off from the others. */
  ISOLATE_ZONE,
  CUT_ZONE_POWER,
  /** All nodes of one of three zones lose their power and their disks at the same moment. */
  EMPTY_ZONE_DISKS;

  /** The faults of the scenarios that have zones. */
  public static Set<Fault> getZoneFaults() {
    return EnumSet.of(ISOLATE_ZONE, CUT_ZONE_POWER, EMPTY_ZONE_DISKS);
  }
}
