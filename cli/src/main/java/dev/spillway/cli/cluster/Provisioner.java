package dev.spillway.cli.cluster;

import java.util.Set;

/**
 * Rents machines for additional nodes. A cloud implementation would start an instance that runs
 * {@code spillway node --id N}, and release it when that command exits with code 0, which a node
 * does once it is drained.
 */
public interface Provisioner {
  /** Orders a node that joins the cluster as {@code nodeId}, unless it has one. Returns at once. */
  void startNode(int nodeId);

  /** Returns the nodes that are ordered or running. */
  Set<Integer> getNodeIds();
}
