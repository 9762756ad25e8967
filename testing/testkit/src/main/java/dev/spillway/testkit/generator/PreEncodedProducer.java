package dev.spillway.testkit.generator;

import static java.util.Objects.requireNonNull;

import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.workload.EventGenerator;
import org.jspecify.annotations.Nullable;

/** Sends a batch of its {@link BatchPool} whenever as many events are due as the batch has. */
final class PreEncodedProducer implements EventProducer {
  private final BatchPool pool;
  private final PartitionWriter writer;
  private final AckLog acks;
  private @Nullable RunClock clock;
  private BatchPool.@Nullable Batch batch;
  private long firstIndex;
  private int dueCount;

  PreEncodedProducer(Target target, EventGenerator generator, int producerIndex, AckLog acks) {
    this.acks = acks;
    pool = new BatchPool(generator, producerIndex);
    writer = new PartitionWriter(target, producerIndex);
  }

  @Override
  public void start(RunClock runClock) {
    clock = runClock;
    writer.start();
  }

  @Override
  public void sendEvent(long eventIndex) {
    if (batch == null) {
      batch = pool.takeBatch(eventIndex);
      firstIndex = eventIndex;
      dueCount = 0;
    }
    if (++dueCount == batch.events().count()) {
      sendBatch(batch, firstIndex);
      batch = null;
    }
  }

  private void sendBatch(BatchPool.Batch dueBatch, long index) {
    EventRange content = dueBatch.events();
    writer.send(
        dueBatch,
        arrivalMillis ->
            acks.recordRange(
                new AckLog.Range(
                    index,
                    content.count(),
                    arrivalMillis,
                    requireNonNull(clock).getMicros(),
                    content.firstIndex())),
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
