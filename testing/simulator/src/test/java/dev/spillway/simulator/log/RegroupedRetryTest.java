package dev.spillway.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.batch.RecordBatchReader;
import dev.spillway.engine.vector.ByteArena;
import dev.spillway.log.ReplicatedLog;
import dev.spillway.log.state.input.InputBatch;
import dev.spillway.log.state.input.InputChunk;
import dev.spillway.log.state.producer.AppendResult;
import dev.spillway.log.state.producer.AppendResult.Status;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * While nodes lose power, each record of a {@link RegroupingProducer} is stored at most once, and
 * each acknowledged one at its acknowledged offset.
 */
class RegroupedRetryTest {
  private static final int RECORD_COUNT = 300;

  private record StoredRecord(int value, long arrivalMillis) {}

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void storesEachRecordOnceAndAnswersTruthfully(int seed) {
    LogCluster cluster = new LogCluster(3, seed);
    RegroupingProducer producer = new RegroupingProducer(cluster);
    while (producer.getAcknowledgedCount() < RECORD_COUNT) {
      assertThat(producer.attempts).hasSizeLessThan(20 * RECORD_COUNT);
      producer.sendAttempt();
      if (cluster.random.nextInt(40) == 0) {
        int nodeId = cluster.random.nextInt(3);
        cluster.cutPower(nodeId);
        cluster.start(nodeId);
      }
    }
    cluster.waitUntilReady();
    cluster.runForMillis(2_000);

    Map<Long, StoredRecord> records = readRecords(cluster);
    assertThat(records.values())
        .map(StoredRecord::value)
        .hasSizeGreaterThanOrEqualTo(RECORD_COUNT)
        .doesNotHaveDuplicates()
        .isSorted();
    Set<Status> statuses = EnumSet.noneOf(Status.class);
    for (RegroupingProducer.Attempt attempt : producer.attempts) {
      if (attempt.outcome().isDone()) {
        AppendResult outcome = attempt.outcome().join();
        statuses.add(outcome.status());
        for (int value = attempt.start();
            outcome.isAcknowledged() && value < attempt.end();
            value++) {
          assertThat(records.get(outcome.baseOffset() + value - attempt.start()))
              .isEqualTo(new StoredRecord(value, outcome.arrivalMillis()));
        }
      }
    }
    assertThat(statuses)
        .contains(Status.DUPLICATE, Status.PAST_SEQUENCE)
        .isSubsetOf(
            Status.COMMITTED,
            Status.DUPLICATE,
            Status.PAST_SEQUENCE,
            Status.STALE_EPOCH,
            Status.REFUSED,
            Status.UNAVAILABLE);
  }

  /** Returns the records by offset, as an executor reads them. */
  private static Map<Long, StoredRecord> readRecords(LogCluster cluster) {
    ReplicatedLog log = cluster.getAnyLog();
    Map<Long, StoredRecord> records = new TreeMap<>();
    for (InputChunk chunk : LogCluster.listInputChunks(log)) {
      ByteBuffer content = cluster.await(log.readChunk(chunk.chunkId()));
      for (InputBatch batch : chunk.getBatches()) {
        ByteArena arena = new ByteArena(0);
        RecordBatchReader reader = new RecordBatchReader(arena);
        reader.read(
            content.slice(batch.byteOffset(), batch.length()),
            batch.recordCount(),
            0,
            batch.recordCount());
        for (int index = 0; index < batch.recordCount(); index++) {
          int value = Integer.parseInt(arena.getString(reader.getValue(index)));
          records.put(batch.baseOffset() + index, new StoredRecord(value, chunk.arrivalMillis()));
        }
      }
    }
    return records;
  }
}
