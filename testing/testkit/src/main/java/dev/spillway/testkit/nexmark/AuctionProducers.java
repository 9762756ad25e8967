package dev.spillway.testkit.nexmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.spillway.testkit.check.Violations;
import dev.spillway.testkit.context.RunClock;
import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.generator.KafkaEventProducer;
import dev.spillway.testkit.nexmark.AuctionEvent.Heartbeat;
import dev.spillway.testkit.workload.ProducerSettings;
import dev.spillway.testkit.workload.Schedule;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/** Sends the events on schedule, and then heartbeats until it is closed. */
final class AuctionProducers implements AutoCloseable {
  private static final String EVENT_TABLE = "auction_events";
  private static final String LABEL_TABLE = "auction_labels";
  private static final long HEARTBEAT_INTERVAL_MILLIS = 10;

  private static final int OFFSET_BITS = 52;

  private final Violations violations;
  private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicLongArray arrivalMillis;
  private final AtomicLongArray positions;
  private final AtomicLong pendingCount = new AtomicLong();
  private final AtomicLong maxLagMicros = new AtomicLong();

  AuctionProducers(NexmarkSpec spec, Target target, Violations violations) {
    this.violations = violations;
    arrivalMillis = new AtomicLongArray((int) new Schedule(spec.rates()).getEventCount());
    positions = new AtomicLongArray(arrivalMillis.length());
    ProducerSettings settings =
        ProducerSettings.of(spec.producerCount(), ProducerSettings.Protocol.KAFKA);
    for (int index = 0; index < spec.producerCount(); index++) {
      producers.add(KafkaEventProducer.createProducer(target, settings));
    }
  }

  /** Starts to write all rows of the table that q13 joins. */
  void sendLabels() {
    pendingCount.addAndGet(AuctionGenerator.LABEL_COUNT);
    startThread(
        () -> {
          for (int id = 0; id < AuctionGenerator.LABEL_COUNT; id++) {
            String json =
                "{\"id\":" + id + ",\"label\":\"" + AuctionGenerator.formatLabel(id) + "\"}";
            var _ =
                producers
                    .getFirst()
                    .send(
                        new ProducerRecord<>(LABEL_TABLE, json.getBytes(UTF_8)),
                        (_, failure) -> recordOutcome(failure));
          }
        });
  }

  void sendEvents(AuctionGenerator generator, RunClock clock) {
    pendingCount.addAndGet(arrivalMillis.length());
    for (int index = 0; index < producers.size(); index++) {
      int producerIndex = index;
      startThread(() -> runProducer(producerIndex, generator, clock));
    }
  }

  /** Returns the number of labels and events whose send has neither succeeded nor failed. */
  long getPendingCount() {
    return pendingCount.get();
  }

  long getArrivalMillis(int eventIndex) {
    return arrivalMillis.get(eventIndex);
  }

  /** Returns a number that orders the events by their partition and offset. */
  long getPosition(int eventIndex) {
    return positions.get(eventIndex);
  }

  /** Returns the longest time from an event's scheduled send until a producer got it. */
  long getMaxLagMicros() {
    return maxLagMicros.get();
  }

  private void runProducer(int producerIndex, AuctionGenerator generator, RunClock clock)
      throws InterruptedException {
    KafkaProducer<byte[], byte[]> producer = producers.get(producerIndex);
    int partition = producerIndex % producer.partitionsFor(EVENT_TABLE).size();
    for (int index = producerIndex; index < arrivalMillis.length(); index += producers.size()) {
      int eventIndex = index;
      long scheduledMicros = generator.getSchedule().getScheduledMicros(index);
      long lagMicros = clock.getMicros() - scheduledMicros;
      if (lagMicros < 0) {
        // Whole milliseconds, so that a thread does not wake up for each event.
        clock.sleepUntil(Math.ceilDiv(scheduledMicros, 1000) * 1000);
      } else if (lagMicros > maxLagMicros.get()) {
        maxLagMicros.accumulateAndGet(lagMicros, Math::max);
      }
      var _ =
          producer.send(
              createRecord(partition, generator.generateEvent(index)),
              (metadata, failure) -> {
                arrivalMillis.set(eventIndex, metadata.timestamp());
                positions.set(eventIndex, (long) partition << OFFSET_BITS | metadata.offset());
                recordOutcome(failure);
              });
    }
    // An earlier heartbeat would make the events of a lagging producer late.
    while (pendingCount.get() > 0) {
      Thread.sleep(HEARTBEAT_INTERVAL_MILLIS);
    }
    while (true) {
      Instant now = Instant.ofEpochMilli((clock.startEpochMicros() + clock.getMicros()) / 1000);
      var _ = producer.send(createRecord(partition, new Heartbeat(now)));
      Thread.sleep(HEARTBEAT_INTERVAL_MILLIS);
    }
  }

  private static ProducerRecord<byte[], byte[]> createRecord(int partition, AuctionEvent event) {
    return new ProducerRecord<>(EVENT_TABLE, partition, null, event.toJson().getBytes(UTF_8));
  }

  private void recordOutcome(@Nullable Exception failure) {
    if (failure != null) {
      violations.add(Violations.Kind.UNACKNOWLEDGED_EVENTS, failure.toString());
    }
    pendingCount.decrementAndGet();
  }

  private interface SendLoop {
    void run() throws InterruptedException;
  }

  private void startThread(SendLoop loop) {
    Runnable task =
        () -> {
          try {
            loop.run();
          } catch (InterruptedException | InterruptException e) {
            Thread.currentThread().interrupt();
          } catch (RuntimeException e) {
            violations.add(Violations.Kind.UNACKNOWLEDGED_EVENTS, e.toString());
          }
        };
    threads.add(Thread.ofPlatform().daemon().name("nexmark-producer").start(task));
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    producers.forEach(producer -> producer.close(Duration.ZERO));
  }
}
