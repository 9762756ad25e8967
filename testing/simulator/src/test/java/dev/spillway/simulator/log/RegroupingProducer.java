package dev.spillway.simulator.log;

import dev.spillway.log.OverlapResolver;
import dev.spillway.log.ProducerBatch;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.AppendResult;
import dev.spillway.log.state.AppendResult.Status;
import dev.spillway.log.state.ProducerKey;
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
 * A Kafka producer that builds each attempt anew from its oldest unacknowledged record, with
 * another size and other create times, as sarama does. A record's value is its sequence.
 */
final class RegroupingProducer {
  private static final int MAX_BATCH_RECORD_COUNT = 6;

  /** A request for the records from {@code start} to {@code end}, exclusive. */
  record Attempt(int start, int end, CompletableFuture<AppendResult> outcome) {
    boolean isSuccess() {
      return outcome.isDone()
          && (outcome.join().isAcknowledged() || outcome.join().status() == Status.OLD_DUPLICATE);
    }
  }

  /** Also those that the producer has given up on, which may still commit. */
  final List<Attempt> attempts = new ArrayList<>();

  private final LogCluster cluster;
  private int acknowledgedCount;

  RegroupingProducer(LogCluster cluster) {
    this.cluster = cluster;
  }

  int getAcknowledgedCount() {
    return acknowledgedCount;
  }

  /** Sends one attempt to a random node, and waits a random time for an answer that may be lost. */
  void sendAttempt(int totalCount) {
    int start = acknowledgedCount;
    int end = Math.min(totalCount, start + 1 + cluster.random.nextInt(MAX_BATCH_RECORD_COUNT));
    List<ReplicatedLog> logs = List.copyOf(cluster.logs.values());
    ReplicatedLog log = logs.get(cluster.random.nextInt(logs.size()));
    var attempt =
        new Attempt(
            start,
            end,
            new OverlapResolver(log::append, Runnable::run).append(createBatch(start, end)));
    attempts.add(attempt);
    cluster.runForMillis(cluster.random.nextInt(60));
    if (attempt.isSuccess() && cluster.random.nextBoolean()) {
      acknowledgedCount = end;
    }
  }

  private ProducerBatch createBatch(int start, int end) {
    SimpleRecord[] records =
        IntStream.range(start, end)
            .mapToObj(
                sequence ->
                    new SimpleRecord(
                        cluster.random.nextLong(1_000), Utils.utf8(Integer.toString(sequence))))
            .toArray(SimpleRecord[]::new);
    Compression compression =
        cluster.random.nextBoolean() ? Compression.NONE : Compression.gzip().build();
    ByteBuffer batch = MemoryRecords.withRecords(compression, records).buffer();
    return ProducerBatch.forKafka(
        1, 0, ProducerKey.forKafka(7, 0, start), end - start, batch, true);
  }
}
