package dev.spillway.simulator.log;

import dev.spillway.engine.batch.RecordValues;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.producer.AppendResult.Status;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/**
 * A Kafka producer that builds each attempt anew, with another size and other create times. It
 * sometimes gives up on a batch and reuses its sequences for other records, as franz-go 1.22.1
 * does. After {@link Status#PAST_SEQUENCE} it fails the batch and bumps its epoch, as sarama does.
 */
final class RegroupingProducer {
  private static final int MAX_BATCH_RECORD_COUNT = 6;

  /** A request for the values from {@code start} to {@code end}, exclusive. */
  record Attempt(int start, int end, CompletableFuture<AppendResult> outcome) {}

  /** Also those that the producer has given up on, which may still commit. */
  final List<Attempt> attempts = new ArrayList<>();

  private final LogCluster cluster;
  private int acknowledgedCount;
  private int nextValue;
  private int endValue;
  private int epoch;
  private int sequence;

  RegroupingProducer(LogCluster cluster) {
    this.cluster = cluster;
  }

  int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  /** Sends one attempt to a random node, and waits a random time for an answer that may be lost. */
  void sendAttempt() {
    int end = nextValue + 1 + cluster.random.nextInt(MAX_BATCH_RECORD_COUNT);
    endValue = Math.max(endValue, end);
    List<ReplicatedLog> logs = List.copyOf(cluster.logs.values());
    ReplicatedLog log = logs.get(cluster.random.nextInt(logs.size()));
    var outcome = log.append(createBatch(nextValue, end));
    attempts.add(new Attempt(nextValue, end, outcome));
    cluster.runForMillis(cluster.random.nextInt(60));
    boolean isAnswered = outcome.isDone() && cluster.random.nextBoolean();
    if (isAnswered && outcome.join().isAcknowledged()) {
      acknowledgedCount += end - nextValue;
      sequence += end - nextValue;
      nextValue = end;
    } else if (isAnswered && outcome.join().status() == Status.PAST_SEQUENCE) {
      nextValue = endValue;
      sequence = 0;
      epoch++;
    } else if (cluster.random.nextInt(10) == 0) {
      nextValue = endValue;
    }
  }

  private ProducerBatch createBatch(int start, int end) {
    SimpleRecord[] records =
        IntStream.range(start, end)
            .mapToObj(
                value ->
                    new SimpleRecord(
                        cluster.random.nextLong(1_000), Utils.utf8(Integer.toString(value))))
            .toArray(SimpleRecord[]::new);
    Compression compression =
        cluster.random.nextBoolean() ? Compression.NONE : Compression.gzip().build();
    ByteBuffer batch = MemoryRecords.withRecords(compression, records).buffer();
    return ProducerBatch.forKafka(
        1,
        0,
        ProducerKey.forKafka(7, epoch, sequence),
        end - start,
        batch,
        RecordValues.read(batch, end - start));
  }
}
