package dev.spillway.log.replication;

import dev.spillway.log.state.command.Refusal;

/** Why the cluster cannot make new input durable. */
public enum StorageFailure {
  DISKS_FULL(Refusal.Cause.DISK, "the nodes' disks are full"),
  TOO_FEW_NODES(
      Refusal.Cause.REPLICATION,
      "fewer nodes are running than input needs copies; start the nodes that are down, with empty directories if their disks are lost, or drain them"),
  ONE_ZONE(
      Refusal.Cause.REPLICATION,
      "input needs copies in two zones, but only one zone is running; start a node of another, or drain the lost nodes");

  private final Refusal.Cause cause;
  private final String reason;

  StorageFailure(Refusal.Cause cause, String reason) {
    this.cause = cause;
    this.reason = reason;
  }

  public String getReason() {
    return reason;
  }

  public Refusal toRefusal(int tableId) {
    return Refusal.forOneNode(tableId, cause, reason);
  }
}
