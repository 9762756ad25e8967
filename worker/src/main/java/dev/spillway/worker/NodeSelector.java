package dev.spillway.worker;

import dev.spillway.worker.protocol.ExecutorRole;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a worker's owner and borrowers, and ends the connection to a fenced owner. Thread-safe.
 * Addresses are strings, because the first call of a record's {@code equals} takes about 50 ms.
 */
final class NodeSelector {
  /** Bounds the life of a worker that no node accepts. */
  private static final int MAX_FAILED_NODE_COUNT = 4;

  private final long workerId;
  private final @Nullable String firstNode;
  private final List<String> failedNodes = new ArrayList<>();
  private final List<String> borrowers = new ArrayList<>();
  private List<String> liveNodes;
  private @Nullable String currentNode;
  private @Nullable SocketConnection connection;

  /** The first of {@code nodes} has requested the worker. */
  NodeSelector(long workerId, List<String> nodes) {
    this.workerId = workerId;
    firstNode = nodes.isEmpty() ? null : nodes.getFirst();
    liveNodes = nodes;
  }

  /** Returns the next owner to dial, or null if the worker should exit. */
  synchronized @Nullable String selectOwner() {
    connection = null;
    if (currentNode != null) {
      failedNodes.add(currentNode);
    }
    List<String> candidates = new ArrayList<>(liveNodes);
    candidates.removeAll(failedNodes);
    if (candidates.isEmpty() || failedNodes.size() >= MAX_FAILED_NODE_COUNT) {
      return null;
    }
    // A router numbers its workers consecutively, so they spread evenly over the other nodes.
    boolean isFirstDial = currentNode == null && candidates.contains(firstNode);
    currentNode =
        isFirstDial ? firstNode : candidates.get(Math.floorMod(workerId, candidates.size()));
    return currentNode;
  }

  /** Returns a live node without a connection from this worker, or null if there is none. */
  synchronized @Nullable String claimBorrower() {
    // The stride spreads the consecutive workers of one owner over the whole cluster.
    long firstIndex =
        (workerId + (workerId >> Integer.SIZE)) * (ExecutorRole.MAX_ROUTERS_PER_WORKER - 1);
    for (int offset = 0; offset < liveNodes.size(); offset++) {
      String node = liveNodes.get(Math.floorMod(firstIndex + offset, liveNodes.size()));
      if (!node.equals(currentNode) && !borrowers.contains(node)) {
        borrowers.add(node);
        return node;
      }
    }
    return null;
  }

  synchronized void releaseBorrower(String node) {
    borrowers.remove(node);
  }

  synchronized void setOwnerConnection(SocketConnection connection) {
    this.connection = connection;
    closeIfFenced();
  }

  /** Notes that the current node has sent a message, and so has accepted the worker. */
  synchronized void clearFailures() {
    failedNodes.clear();
  }

  synchronized void setLiveNodes(List<String> nodes) {
    liveNodes = nodes;
    closeIfFenced();
  }

  private void closeIfFenced() {
    if (connection != null && !liveNodes.contains(currentNode)) {
      connection.close();
    }
  }
}
