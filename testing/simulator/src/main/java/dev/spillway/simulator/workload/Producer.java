package dev.spillway.simulator.workload;

import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.simulator.cluster.Cluster;
import dev.spillway.simulator.cluster.Machine;
import dev.spillway.simulator.cluster.NodeProcess;
import dev.spillway.simulator.cluster.World;
import java.util.ArrayDeque;
import java.util.List;

/**
 * A client that pipelines batches and retries each one, on any node, until it is acknowledged. It
 * loses some answers, and repeats some batches after their acknowledgement. A producer with
 * idempotency keys abandons a batch whose only attempt was refused.
 */
public final class Producer implements Client {
  private static final int MAX_IN_FLIGHT = 5;
  private static final int MAX_BATCH_COUNT = 1_000_000;
  private static final int REQUEST_TIMEOUT_MILLIS = 600;
  private static final List<ProducerKey.Kind> KINDS =
      List.of(ProducerKey.Kind.KAFKA, ProducerKey.Kind.SEQUENCED, ProducerKey.Kind.KEYED);

  private final World world;
  private final Cluster cluster;
  private final int producerId;
  private final int tableId;
  private final ProducerKey.Kind kind;
  private final int partition;

  /** From the oldest batch that is not finished to the newest. */
  private final ArrayDeque<Delivery> deliveries = new ArrayDeque<>();

  private Machine machine;
  private int batchCount;
  private int eventCount;
  private int acknowledgedCount;
  private int refusalCount;
  private boolean isStopped;

  private static final class Delivery {
    final Batch batch;
    int attemptCount;
    boolean isCommitted;
    boolean isFinished;

    Delivery(Batch batch) {
      this.batch = batch;
    }
  }

  public Producer(World world, Cluster cluster, int producerId, int tableId) {
    this(world, cluster, producerId, tableId, KINDS.get(producerId % KINDS.size()));
  }

  public Producer(
      World world, Cluster cluster, int producerId, int tableId, ProducerKey.Kind kind) {
    this.tableId = tableId;
    this.world = world;
    this.cluster = cluster;
    this.producerId = producerId;
    this.kind = kind;
    partition = kind == ProducerKey.Kind.KAFKA ? producerId % Cluster.PARTITION_COUNT : 0;
    machine = cluster.getMachines().get(producerId % cluster.getMachines().size());
  }

  /** Creates batches at the scenario's rate until {@link #stop}. */
  @Override
  public void start() {
    if (isStopped) {
      return;
    }
    if (deliveries.size() < MAX_IN_FLIGHT) {
      int id = producerId * MAX_BATCH_COUNT + batchCount;
      Batch batch =
          world.scenario().schema().isKeyed(tableId)
              ? Batch.generateChanges(id, tableId, createKey(id), partition, world.random())
              : Batch.generate(id, tableId, createKey(id), partition, world.random());
      if (world.scenario().schema().hasEventTime()) {
        // Producers of odd seeds are behind, so that the events decide the watermark and not the
        // clock.
        batch =
            batch.withEventTimes(
                world.getTrueWallMillis() - world.scenario().seed() % 2 * 3000, world.random());
      }
      batchCount++;
      eventCount += batch.events().size();
      deliveries.add(new Delivery(batch));
      send(deliveries.getLast());
    }
    world.runAfter(0, 2L * world.scenario().batchIntervalMillis(), this::start);
  }

  /** Creates no more batches, but keeps retrying. */
  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isIdle() {
    return deliveries.isEmpty();
  }

  public int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  public int getRefusalCount() {
    return refusalCount;
  }

  private ProducerKey createKey(int batchId) {
    return switch (kind) {
      case KAFKA -> ProducerKey.forKafka(producerId, 0, eventCount);
      case SEQUENCED -> ProducerKey.forSequence("producer-" + producerId, batchCount);
      default -> ProducerKey.forIdempotencyKey("batch-" + batchId);
    };
  }

  private void send(Delivery delivery) {
    int attempt = ++delivery.attemptCount;
    boolean isRetryOfCommitted = delivery.isCommitted;
    Machine target = machine;
    world.runAfter(
        0,
        world.random().nextInt(50) == 0 ? 300 : 2,
        () ->
            target
                .findNode()
                .ifPresent(node -> append(node, delivery, attempt, isRetryOfCommitted)));
    world.runAfter(
        REQUEST_TIMEOUT_MILLIS, REQUEST_TIMEOUT_MILLIS, () -> retry(delivery, attempt, true));
  }

  private void append(
      NodeProcess node, Delivery delivery, int attempt, boolean isRetryOfCommitted) {
    node.call(
        log -> log.append(delivery.batch.request()),
        answer -> {
          world
              .history()
              .record(check -> check.onAnswer(delivery.batch, answer, isRetryOfCommitted));
          delivery.isCommitted |= answer.isAcknowledged();
          if (world.random().nextInt(50) != 0) {
            world.runAfter(0, 2, () -> receiveAnswer(delivery, attempt, answer));
          }
        });
  }

  private void receiveAnswer(Delivery delivery, int attempt, AppendResult answer) {
    if (delivery.isFinished) {
      return;
    }
    boolean isRefused = answer.status() == AppendResult.Status.REFUSED;
    refusalCount += isRefused ? 1 : 0;
    if (answer.isAcknowledged()) {
      acknowledgedCount++;
      finish(delivery);
      if (world.random().nextInt(20) == 0) {
        machine = world.pick(cluster.getMachines());
        send(delivery);
      }
    } else if (isRefused && kind == ProducerKey.Kind.KEYED && delivery.attemptCount == 1) {
      finish(delivery);
    } else {
      boolean isNodeAtFault = isRefused || answer.status() == AppendResult.Status.UNAVAILABLE;
      world.runAfter(20, 150, () -> retry(delivery, attempt, isNodeAtFault));
    }
  }

  private void retry(Delivery delivery, int attempt, boolean changesNode) {
    if (!delivery.isFinished && delivery.attemptCount == attempt) {
      if (changesNode) {
        machine = world.pick(cluster.getMachines());
      }
      send(delivery);
    }
  }

  private void finish(Delivery delivery) {
    delivery.isFinished = true;
    while (!deliveries.isEmpty() && deliveries.getFirst().isFinished) {
      deliveries.removeFirst();
    }
  }
}
