package dev.spillway.simulator.workload;

import dev.spillway.log.state.AppendResult;
import dev.spillway.log.state.ProducerKey;
import dev.spillway.simulator.cluster.Cluster;
import dev.spillway.simulator.cluster.Schema;
import dev.spillway.simulator.cluster.World;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Sends batches to the leaders of the first table's partitions, at a rate that depends on no
 * answer. Unlike a {@link Producer}, it returns to a node that gets its partitions back.
 */
public final class OpenLoopProducer implements Client {
  /** The mean of {@link Batch#generate}. */
  public static final double RECORDS_PER_BATCH = 3.5;

  private static final int PARTITIONS_PER_NODE = 4;

  private final World world;
  private final Cluster cluster;
  private final long meanIntervalNanos;
  private final int startDelayMillis;
  private int lastBatchId;
  private int pendingCount;
  private boolean isStopped;

  public OpenLoopProducer(
      World world, Cluster cluster, int batchesPerSecond, int startDelayMillis) {
    this.startDelayMillis = startDelayMillis;
    this.world = world;
    this.cluster = cluster;
    meanIntervalNanos = TimeUnit.SECONDS.toNanos(1) / batchesPerSecond;
  }

  @Override
  public void start() {
    KafkaClientModel client = new KafkaClientModel(world, cluster, () -> {});
    world.runAfter(startDelayMillis, startDelayMillis, () -> createBatch(client));
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isIdle() {
    return pendingCount == 0;
  }

  private void createBatch(KafkaClientModel client) {
    if (isStopped) {
      return;
    }
    // The ids of a Producer's batches are not negative.
    int id = --lastBatchId;
    ProducerKey key = ProducerKey.forIdempotencyKey("batch" + id);
    int partition = world.random().nextInt(PARTITIONS_PER_NODE * world.scenario().nodeCount());
    pendingCount++;
    send(client, Batch.generate(id, Schema.TABLE_ID, key, 0, world.random()), partition);
    world
        .time()
        .schedule(world.random().nextLong(2 * meanIntervalNanos), () -> createBatch(client));
  }

  private void send(KafkaClientModel client, Batch batch, int partition) {
    int backoffMillis = KafkaClientModel.RETRY_BACKOFF_MILLIS;
    client.send(
        client.getMetadata().getTableLeaderId(partition),
        node ->
            node.getLog().append(batch.request()).thenApply(answer -> recordAnswer(batch, answer)),
        _ -> pendingCount--,
        () -> world.runAfter(backoffMillis, backoffMillis, () -> send(client, batch, partition)));
  }

  private Optional<AppendResult> recordAnswer(Batch batch, AppendResult answer) {
    world.history().record(checker -> checker.onAnswer(batch, answer, false));
    return Optional.of(answer).filter(AppendResult::isAcknowledged);
  }
}
