package dev.spillway.systemtest;

import dev.spillway.cli.cluster.Provisioner;
import dev.spillway.worker.launcher.WorkerHandle;
import dev.spillway.worker.launcher.WorkerPlatform;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Prints each request for a worker or a node, and starts nothing. */
public final class PrintingPlugin implements WorkerPlatform, Provisioner {
  private final Set<Integer> nodeIds = new TreeSet<>();

  @Override
  public WorkerHandle startWorker(Map<String, String> environment) {
    System.out.println(new TreeSet<>(environment.keySet()));
    var exit = new CompletableFuture<Void>();
    return new WorkerHandle(exit, () -> exit.complete(null));
  }

  @Override
  public void startNode(int nodeId) {
    System.out.println("node " + nodeId);
    nodeIds.add(nodeId);
  }

  @Override
  public Set<Integer> getNodeIds() {
    return nodeIds;
  }
}
