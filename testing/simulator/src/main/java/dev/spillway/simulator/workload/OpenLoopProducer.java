package dev.spillway.simulator.workload;

import dev.spillway.simulator.cluster.Cluster;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.cluster.World;
import java.util.concurrent.TimeUnit;

/**
 * Sends batches to the leaders of the first table's partitions, at a rate that depends on no
 * answer. Unlike a {@link Producer}, it returns to a node that gets its partitions back.
 */
public final class OpenLoopProducer implements Client {
  /** The mean of {@link Batch#generate}. */
  public static final double RECORDS_PER_BATCH = 3.5;

  private final World world;
  private final BatchSender sender;
  private final long meanIntervalNanos;
  private final int startDelayMillis;
  private boolean isStopped;

  public OpenLoopProducer(
      World world, Cluster cluster, int batchesPerSecond, int startDelayMillis) {
    this.startDelayMillis = startDelayMillis;
    this.world = world;
    sender = new BatchSender(world, cluster);
    meanIntervalNanos = TimeUnit.SECONDS.toNanos(1) / batchesPerSecond;
  }

  @Override
  public void start() {
    sender.connect();
    world.runAfter(startDelayMillis, startDelayMillis, this::createBatch);
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isIdle() {
    return sender.isIdle();
  }

  private void createBatch() {
    if (isStopped) {
      return;
    }
    sender.sendBatch(
        sender.pickPartition(),
        (id, key) -> Batch.generate(id, Schema.TABLE_ID, key, 0, world.random()));
    world.time().schedule(world.random().nextLong(2 * meanIntervalNanos), this::createBatch);
  }
}
