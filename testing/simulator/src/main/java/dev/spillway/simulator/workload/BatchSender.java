package dev.spillway.simulator.workload;

import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.simulator.cluster.Cluster;
import dev.spillway.simulator.cluster.World;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Sends independent batches to the leaders of their partitions, until each is acknowledged. */
final class BatchSender {
  private static final int PARTITIONS_PER_NODE = 4;

  private final World world;
  private final Cluster cluster;
  private @Nullable KafkaClientModel client;
  private int lastBatchId;
  private int pendingCount;

  interface BatchFactory {
    Batch createBatch(int id, ProducerKey key);
  }

  BatchSender(World world, Cluster cluster) {
    this.world = world;
    this.cluster = cluster;
  }

  /** Requires that the cluster has formed. */
  void connect() {
    client = new KafkaClientModel(world, cluster, () -> {});
  }

  boolean isIdle() {
    return pendingCount == 0;
  }

  int pickPartition() {
    return world.random().nextInt(PARTITIONS_PER_NODE * world.scenario().nodeCount());
  }

  void sendBatch(int partition, BatchFactory factory) {
    // The ids of a Producer's batches are not negative.
    int id = --lastBatchId;
    pendingCount++;
    sendAttempt(factory.createBatch(id, ProducerKey.forIdempotencyKey("batch" + id)), partition);
  }

  private void sendAttempt(Batch batch, int partition) {
    int backoffMillis = KafkaClientModel.RETRY_BACKOFF_MILLIS;
    Objects.requireNonNull(client)
        .send(
            client.getMetadata().getTableLeaderId(partition),
            node ->
                node.getLog()
                    .append(batch.request())
                    .thenApply(answer -> recordAnswer(batch, answer)),
            _ -> pendingCount--,
            () ->
                world.runAfter(backoffMillis, backoffMillis, () -> sendAttempt(batch, partition)));
  }

  private Optional<AppendResult> recordAnswer(Batch batch, AppendResult answer) {
    world.history().record(checker -> checker.onAnswer(batch, answer, false));
    return Optional.of(answer).filter(AppendResult::isAcknowledged);
  }
}
