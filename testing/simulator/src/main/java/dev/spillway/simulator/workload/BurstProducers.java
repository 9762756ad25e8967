package dev.spillway.simulator.workload;

import dev.spillway.simulator.cluster.Cluster;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.cluster.World;
import java.util.function.LongToDoubleFunction;

/**
 * Kafka producers without record keys. Each sends one batch per linger, whose size follows the
 * rate, and moves to a random partition after a number of records, as the sticky partitioner does.
 */
public final class BurstProducers implements Client {
  private static final int PRODUCER_COUNT = 125;
  private static final int LINGER_MILLIS = 20;
  private static final int RECORDS_PER_PARTITION_CHANGE = 50;

  private final World world;
  private final BatchSender sender;
  private final LongToDoubleFunction rateByWallMillis;
  private boolean isStopped;

  /** {@code rateByWallMillis} returns the records per second of all producers. */
  public BurstProducers(World world, Cluster cluster, LongToDoubleFunction rateByWallMillis) {
    this.world = world;
    this.rateByWallMillis = rateByWallMillis;
    sender = new BatchSender(world, cluster);
  }

  @Override
  public void start() {
    sender.connect();
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      world.runAfter(0, LINGER_MILLIS, () -> sendBatch(sender.pickPartition()));
    }
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isIdle() {
    return sender.isIdle();
  }

  private void sendBatch(int partition) {
    if (isStopped) {
      return;
    }
    double rate = rateByWallMillis.applyAsDouble(world.getTrueWallMillis());
    int recordCount =
        (int) (rate * LINGER_MILLIS / 1000 / PRODUCER_COUNT + world.random().nextDouble());
    if (recordCount > 0) {
      sender.sendBatch(
          partition,
          (id, key) ->
              Batch.generateWellFormed(id, Schema.TABLE_ID, key, recordCount, world.random()));
    }
    boolean isMoving = world.random().nextInt(RECORDS_PER_PARTITION_CHANGE) < recordCount;
    int nextPartition = isMoving ? sender.pickPartition() : partition;
    world.runAfter(LINGER_MILLIS - 1, LINGER_MILLIS + 1, () -> sendBatch(nextPartition));
  }
}
