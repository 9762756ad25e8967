package dev.spillway.testkit.generator;

import static java.util.Objects.requireNonNull;

import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.workload.EventGenerator;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends a batch of its {@link BatchPool} once the events of a linger time are due. While the
 * connection takes no request, events accumulate, and the next batch is larger.
 */
final class PreEncodedProducer implements EventProducer, PartitionWriter.BatchSource {
  private final BatchPool pool;
  private final PartitionWriter writer;
  private final AckLog acks;
  private final int producerIndex;
  private final long stride;
  private final AtomicLong dueCount = new AtomicLong();

  /** The value of {@link #dueCount} at which the next batch is complete. */
  private volatile long wakeUpCount;

  private @Nullable RunClock clock;
  private long takenCount;

  PreEncodedProducer(Target target, EventGenerator generator, int producerIndex, AckLog acks) {
    this.acks = acks;
    this.producerIndex = producerIndex;
    stride = generator.getSpec().producers().count();
    pool = new BatchPool(generator, producerIndex);
    wakeUpCount = pool.computeCount(producerIndex);
    writer = new PartitionWriter(target, producerIndex);
  }

  @Override
  public void start(RunClock runClock) {
    clock = runClock;
    writer.start(this);
  }

  @Override
  public void sendEvent(long eventIndex) {
    if (dueCount.incrementAndGet() == wakeUpCount) {
      writer.wakeUp();
    }
  }

  @Override
  public boolean hasBatch() {
    return dueCount.get() >= wakeUpCount;
  }

  @Override
  public PartitionWriter.Delivery takeBatch(int nodeId) {
    BatchPool.Batch batch =
        pool.takeBatch(Math.clamp(dueCount.get() - takenCount, 1, Integer.MAX_VALUE));
    EventRange content = batch.events();
    long sequence = takenCount;
    takenCount += content.count();
    wakeUpCount = takenCount + pool.computeCount(producerIndex + takenCount * stride);
    return new PartitionWriter.Delivery(
        sequence,
        batch,
        arrivalMillis ->
            acks.recordRange(
                new AckLog.Range(
                    producerIndex + sequence * stride,
                    content.count(),
                    arrivalMillis,
                    requireNonNull(clock).getMicros(),
                    content.firstIndex(),
                    nodeId)),
        cause -> acks.recordFailure(content.count(), cause));
  }

  @Override
  public long getRetryCount() {
    return writer.getRetryCount();
  }

  @Override
  public void close() {
    writer.close();
  }
}
