package dev.spillway.worker.launcher;

import dev.spillway.engine.plan.Projection;
import dev.spillway.engine.plan.TablePlan;
import dev.spillway.transport.Address;
import dev.spillway.worker.process.WorkerCommand;
import dev.spillway.worker.protocol.LauncherRequest;
import dev.spillway.worker.table.RemoteFeed;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dials every node of one cluster and starts workers on their request. After its death, its workers
 * keep their connections, but no further node accepts them.
 */
public final class Launcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Launcher.class);

  private final LauncherConfig config;
  private final WorkerCommand command;
  private final WorkerProcesses workers;
  private final Map<Address, NodeLink> linksByNode = new HashMap<>();
  private final CountDownLatch closed = new CountDownLatch(1);

  /** Runs one training at a time, and keeps only the latest waiting request. */
  private final ExecutorService trainer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(1),
          Thread.ofPlatform().daemon().name("aot-trainer").factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  private @Nullable ServedCluster cluster;

  /** Without a {@code platform}, workers are child processes. */
  public Launcher(LauncherConfig config, WorkerCommand command, @Nullable WorkerPlatform platform) {
    this.config = config;
    this.command = command;
    workers = new WorkerProcesses(config, command, platform);
  }

  /** Starts to dial the nodes, and returns. */
  public void start() {
    workers.start();
    updateLinks();
  }

  public void awaitClose() throws InterruptedException {
    closed.await();
  }

  /** Kills all workers and waits for their exits. */
  @Override
  public void close() {
    synchronized (this) {
      closed.countDown();
      linksByNode.values().forEach(NodeLink::close);
    }
    trainer.shutdownNow();
    workers.close();
    trainer.close();
  }

  private synchronized void handleLinkChange(NodeLink link) {
    if (closed.getCount() == 0) {
      return;
    }
    if (cluster != null) {
      cluster.learnId(link);
    }
    ServedCluster selected = ServedCluster.select(cluster, linksByNode.values(), config.nodes());
    if (selected == null) {
      return;
    }
    if (!selected.equals(cluster)) {
      serveCluster(selected);
      return;
    }
    link.setServed(selected.contains(link));
    if (link.isServed()) {
      applyConfiguration(selected, link);
    } else if (link.isConfigured()) {
      LOG.warn(
          "Node {} gets no workers, because it belongs to another cluster than {}. Remove it from cluster.seeds",
          link.getNode(),
          listServedNodes());
    }
  }

  /** In this order, no node admits a worker that can read the mirrors of another cluster. */
  private void serveCluster(ServedCluster selected) {
    linksByNode.values().forEach(link -> link.setServed(false));
    if (cluster != null) {
      LOG.warn("Ending all workers, because another cluster now answers at cluster.seeds");
      command.replaceMirrorKeeper();
      workers.leaveCluster();
    }
    cluster = selected;
    linksByNode.values().forEach(link -> link.setServed(selected.contains(link)));
    listServedLinks().forEach(link -> applyConfiguration(selected, link));
  }

  private void applyConfiguration(ServedCluster served, NodeLink link) {
    updateLiveNodes();
    updateLinks();
    List<TablePlan> plans = link.getConfiguration().plans();
    if (plans.isEmpty() || config.maxWorkers() == 0) {
      return;
    }
    if (!workers.hasPlatform() && plans.stream().anyMatch(Projection::occursIn)) {
      RemoteFeed feed =
          new RemoteFeed(
              this::listServedNodes,
              address -> command.connectAsLauncher(Address.parse(address)),
              served::mayHaveId);
      command.getMirrorKeeper().start(feed, /* minFreeBytes= */ 0, LOG::warn);
    }
    // A training run may be in progress, and the next worker must not wait for it.
    command.setPlans(plans);
    trainer.execute(() -> buildAotCache(plans, link.getNode()));
  }

  private List<NodeLink> listServedLinks() {
    return linksByNode.values().stream().filter(NodeLink::isServed).toList();
  }

  private synchronized List<String> listServedNodes() {
    return listServedLinks().stream().map(link -> link.getNode().toString()).toList();
  }

  /** A paused or disconnected node still names itself, so only the newest membership counts. */
  private synchronized void updateLiveNodes() {
    listServedLinks().stream()
        .map(NodeLink::getConfiguration)
        .max(Comparator.comparingInt(LauncherRequest.Configure::epoch))
        .filter(newest -> !newest.nodes().isEmpty())
        .ifPresent(newest -> workers.setLiveNodes(newest.nodes()));
  }

  /** Keeps a link to each configured node, and to each node that a served node has named. */
  private synchronized void updateLinks() {
    if (closed.getCount() == 0) {
      return;
    }
    Set<Address> nodes = new HashSet<>(config.nodes());
    listServedLinks().forEach(link -> nodes.addAll(link.getConfiguration().nodes()));
    for (Map.Entry<Address, NodeLink> entry : Map.copyOf(linksByNode).entrySet()) {
      if (!nodes.remove(entry.getKey())) {
        linksByNode.remove(entry.getKey());
        entry.getValue().close();
      }
    }
    for (Address node : nodes) {
      NodeLink link = new NodeLink(node, command, workers, this::handleLinkChange);
      linksByNode.put(node, link);
      link.start();
    }
  }

  private void buildAotCache(List<TablePlan> plans, Address node) {
    try {
      if (workers.hasPlatform()
          ? command.prepareStandaloneWorkers(plans, node)
          : command.prepareWorkers(plans, node, config.workerCpus())) {
        LOG.info("Built the workers' AOT cache for {} tables", plans.size());
      }
    } catch (IOException e) {
      LOG.warn("Cannot build the AOT cache, so workers may start slowly: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
