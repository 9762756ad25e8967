package dev.spillway.testkit.generator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.spillway.testkit.context.Target;
import dev.spillway.testkit.workload.ProducerSettings;
import dev.spillway.testkit.workload.Workload;
import java.time.Duration;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Sends unchecked events to every partition, so that a watermark-based peer closes the last window
 * of a run. It must not start before that window has ended.
 */
public final class TrailerProducer implements AutoCloseable {
  private static final long INTERVAL_MILLIS = 20;
  private static final byte[] EVENT =
      ("{\"event_type\":\"click\",\"viewer_id\":1,\"seller_id\":1,\"product_id\":1,"
              + "\"amount\":null,\"ip\":\"\",\"user_agent\":\"\",\"dwell_ms\":0}")
          .getBytes(US_ASCII);

  private final KafkaProducer<byte[], byte[]> producer;
  private final Thread thread = Thread.ofPlatform().daemon().unstarted(this::sendEvents);

  public TrailerProducer(Target target) {
    producer =
        KafkaEventProducer.createProducer(
            target, ProducerSettings.of(1, ProducerSettings.Protocol.KAFKA));
  }

  public void start() {
    thread.start();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A lost event is replaced by the next one.
  private void sendEvents() {
    try {
      int partitionCount = producer.partitionsFor(Workload.TABLE).size();
      while (true) {
        for (int partition = 0; partition < partitionCount; partition++) {
          producer.send(new ProducerRecord<>(Workload.TABLE, partition, null, EVENT));
        }
        Thread.sleep(INTERVAL_MILLIS);
      }
    } catch (InterruptedException | org.apache.kafka.common.errors.InterruptException e) {
      Thread.interrupted();
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
