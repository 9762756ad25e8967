package dev.spillway.cli.cluster;

import java.util.Set;

/**
 * Rents machines for additional nodes. {@code spillway autoscale} finds an implementation with
 * {@link java.util.ServiceLoader}. It starts an instance that runs {@code spillway node --id N},
 * and releases it when that command exits with code 0, which a node does once it is drained.
 */
public interface Provisioner {
  /** Orders a node that joins the cluster as {@code nodeId}, unless it has one. Returns at once. */
  void startNode(int nodeId);

  /** Returns the nodes that are ordered or running. */
  Set<Integer> getNodeIds();
}
