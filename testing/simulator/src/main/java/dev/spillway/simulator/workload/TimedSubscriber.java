package dev.spillway.simulator.workload;

import dev.spillway.engine.plan.ViewDefinition;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.simulator.cluster.Cluster;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.World;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a view as a Kafka consumer does, with a long poll at each partition's leader, and records
 * the time from each window's end to its last row.
 */
public final class TimedSubscriber implements Client {
  private static final int FETCH_WAIT_MILLIS = 100;

  private final World world;
  private final Cluster cluster;
  private final ViewDefinition view;
  private final NavigableMap<Long, Long> delayByWindowEnd;
  private final List<Partition> partitions = new ArrayList<>();
  private long stopMillis = Long.MAX_VALUE;

  /** Several subscribers may share {@code delayByWindowEnd}, which keeps the longest delay. */
  public TimedSubscriber(
      World world,
      Cluster cluster,
      ViewDefinition view,
      NavigableMap<Long, Long> delayByWindowEnd) {
    this.world = world;
    this.cluster = cluster;
    this.view = view;
    this.delayByWindowEnd = delayByWindowEnd;
  }

  @Override
  public void start() {
    var client =
        new KafkaClientModel(world, cluster, () -> partitions.forEach(Partition::followLeader));
    for (int index = 0;
        index < client.getMetadata().settings().getResultGroupCount(view);
        index++) {
      partitions.add(new Partition(client, index));
    }
  }

  @Override
  public void stop() {
    stopMillis = world.getTrueWallMillis();
  }

  @Override
  public boolean isIdle() {
    return partitions.stream().allMatch(partition -> partition.positionMillis >= stopMillis);
  }

  private final class Partition {
    private final KafkaClientModel client;
    private final int index;
    private long positionMillis = world.getTrueWallMillis();
    private int leaderId = -1;

    /** The answer to any earlier fetch is discarded. */
    private int lastFetchId;

    Partition(KafkaClientModel client, int index) {
      this.client = client;
      this.index = index;
    }

    void followLeader() {
      if (client.getMetadata().getViewLeaderId() != leaderId) {
        fetch(lastFetchId);
      }
    }

    private void fetch(int previousFetchId) {
      if (previousFetchId != lastFetchId) {
        return;
      }
      int fetchId = ++lastFetchId;
      long fromMillis = positionMillis;
      int backoffMillis = KafkaClientModel.RETRY_BACKOFF_MILLIS;
      leaderId = client.getMetadata().getViewLeaderId();
      client.send(
          leaderId,
          node -> handleFetch(node, fromMillis),
          windows -> {
            if (fetchId == lastFetchId) {
              windows.forEach(this::receive);
              fetch(fetchId);
            }
          },
          () -> world.runAfter(backoffMillis, backoffMillis, () -> fetch(fetchId)));
    }

    private void receive(PublishedWindows windows) {
      long nowMillis = world.getTrueWallMillis();
      for (long count = 1; count <= windows.windowCount(); count++) {
        long endMillis = windows.startMillis() + count * windows.windowMillis();
        if (endMillis > positionMillis) {
          delayByWindowEnd.merge(endMillis, nowMillis - endMillis, Math::max);
        }
      }
      positionMillis = windows.getEndMillis();
    }

    private CompletableFuture<Optional<List<PublishedWindows>>> handleFetch(
        NodeProcess node, long fromMillis) {
      var wait = new CompletableFuture<Void>();
      world.runAfter(
          FETCH_WAIT_MILLIS,
          FETCH_WAIT_MILLIS,
          () -> node.call(_ -> CompletableFuture.completedFuture(wait.complete(null)), _ -> {}));
      completeOnPublication(wait, node, fromMillis);
      return wait.thenCompose(_ -> readWindows(node.getLog(), fromMillis));
    }

    private void completeOnPublication(
        CompletableFuture<Void> wait, NodeProcess node, long fromMillis) {
      if (!node.isServing() || !listWindows(node.getLog(), fromMillis).isEmpty()) {
        wait.complete(null);
      } else if (!wait.isDone()) {
        var _ =
            node.getNextPublication().thenRun(() -> completeOnPublication(wait, node, fromMillis));
      }
    }

    private CompletableFuture<Optional<List<PublishedWindows>>> readWindows(
        ReplicatedLog log, long fromMillis) {
      if (!log.isServing()) {
        return CompletableFuture.completedFuture(Optional.empty());
      }
      List<PublishedWindows> windows = listWindows(log, fromMillis);
      return CompletableFuture.allOf(
              windows.stream()
                  .flatMap(window -> window.parts().get(index).chunks().stream())
                  .map(chunk -> log.readChunk(chunk.chunkId()))
                  .toArray(CompletableFuture<?>[]::new))
          .handle((_, failure) -> failure == null ? Optional.of(windows) : Optional.empty());
    }

    private List<PublishedWindows> listWindows(ReplicatedLog log, long fromMillis) {
      return log.getState()
          .getResults()
          .findStream(view.id())
          .map(
              stream ->
                  List.copyOf(stream.getEntriesFrom(entry -> entry.getEndMillis() > fromMillis)))
          .orElse(List.of());
    }
  }
}
