package dev.spillway.log.state.producer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.SequencerEntry;
import dev.spillway.log.state.producer.AppendResult.Status;
import dev.spillway.log.state.time.TimeGaps;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
  private static final int CAPACITY = 10;
  private static final int FLOODED_TABLE = 1;
  private static final int OTHER_TABLE = 2;
  private static final long MIN_AGE_MILLIS = ProducerTable.MIN_AGE.toMillis();

  private final ProducerMemory memory = new ProducerMemory();
  private final ProducerTable producers =
      new ProducerTable(ProducerKey.Kind.KAFKA, "states", CAPACITY, memory);
  private long nowMillis = 1_000;
  private boolean isVersion3;

  @Test
  void floodRefusesOnlyNewProducersOfItsTableForTheStatedTime() {
    floodTable();
    nowMillis += 5_000;
    AppendResult refusal = append(FLOODED_TABLE, 100, 0);
    assertThat(refusal.status()).isEqualTo(Status.REFUSED);
    assertThat(producers.findRefusal(FLOODED_TABLE, nowMillis)).contains(refusal);
    assertThat(append(FLOODED_TABLE, 3, 1).status()).isEqualTo(Status.COMMITTED);
    assertThat(append(OTHER_TABLE, 100, 0).status()).isEqualTo(Status.COMMITTED);

    nowMillis += refusal.retryAfterMillis() - 1;
    assertThat(append(FLOODED_TABLE, 100, 0).status()).isEqualTo(Status.REFUSED);
    nowMillis++;
    assertThat(append(FLOODED_TABLE, 100, 0).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void floodEvictsNoIdleStateOfATableWithinItsShare() {
    append(OTHER_TABLE, 100, 0);
    floodTable();
    nowMillis += MIN_AGE_MILLIS + 1;
    producers.expire(nowMillis, TimeGaps.NONE, _ -> true, 4);
    assertThat(producers.getHistoryCount(FLOODED_TABLE)).isEqualTo(CAPACITY - 1);
    assertThat(append(OTHER_TABLE, 100, 0).status()).isEqualTo(Status.DUPLICATE);
  }

  @Test
  void otherTablesEvictNoStateOfATableWithinItsLimit() {
    floodTable();
    for (int producerId = 100; producerId < 100 + CAPACITY; producerId++) {
      append(OTHER_TABLE, producerId, 0);
    }
    nowMillis += Duration.ofDays(6).toMillis();
    producers.expire(nowMillis, TimeGaps.NONE, _ -> true, SequencerEntry.VERSION);
    assertThat(append(FLOODED_TABLE, 0, 0).status()).isEqualTo(Status.DUPLICATE);
    assertThat(append(OTHER_TABLE, 100, 0).status()).isEqualTo(Status.DUPLICATE);
  }

  @Test
  void fullMemoryRefusesOnlyNewProducersOfTheTableThatFillsIt() {
    long historyBytes = new ProducerHistory(ProducerKey.Kind.KAFKA).getByteCount();
    memory.setHeapBytes(0, 1L << 30);
    memory.setHeapBytes(1, 10 * 4 * historyBytes);
    assertThat(IntStream.range(0, 5).mapToObj(id -> append(FLOODED_TABLE, id, 0).isAcknowledged()))
        .containsExactly(true, true, true, true, false);
    assertThat(append(FLOODED_TABLE, 0, 1).status()).isEqualTo(Status.COMMITTED);
    assertThat(append(OTHER_TABLE, 100, 0).status()).isEqualTo(Status.COMMITTED);
    nowMillis += Duration.ofDays(8).toMillis();
    producers.expire(nowMillis, TimeGaps.NONE, _ -> true, SequencerEntry.VERSION);
    assertThat(append(FLOODED_TABLE, 200, 0).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void shortLivedProducersTakeOnlyTheMemoryOfTheirBatches() {
    memory.setHeapBytes(0, 10L * CAPACITY * 230);
    floodTable();
    assertThat(
            IntStream.range(0, 8 * CAPACITY)
                .mapToObj(
                    index ->
                        append(FLOODED_TABLE, index % CAPACITY, 1 + index / CAPACITY).status()))
        .startsWith(Status.COMMITTED)
        .contains(Status.REFUSED);
  }

  @Test
  void unknownProducerOfARestoredTableResumesOnlyOnceItsStateWouldHaveExpired() {
    append(3, 50, 0);
    producers.recordRestore(OTHER_TABLE, nowMillis);
    producers.expire(nowMillis, TimeGaps.NONE, tableId -> tableId != 3, SequencerEntry.VERSION);

    assertThat(IntStream.range(0, 5).mapToObj(_ -> append(FLOODED_TABLE, 5, 10).status()))
        .doesNotContain(Status.COMMITTED);
    assertThat(IntStream.range(0, 3).mapToObj(_ -> append(OTHER_TABLE, 5, 10).status()))
        .endsWith(Status.COMMITTED);
    nowMillis += Duration.ofDays(8).toMillis();
    producers.expire(nowMillis, TimeGaps.NONE, _ -> true, SequencerEntry.VERSION);
    assertThat(IntStream.range(0, 3).mapToObj(_ -> append(FLOODED_TABLE, 6, 10).status()))
        .endsWith(Status.COMMITTED);
  }

  @Test
  void producerOfADroppedTableResumesInAnother() {
    append(FLOODED_TABLE, 5, 0);
    producers.expire(
        nowMillis, TimeGaps.NONE, tableId -> tableId == OTHER_TABLE, SequencerEntry.VERSION);
    assertThat(producers.getHistoryCount(FLOODED_TABLE)).isZero();
    assertThat(IntStream.range(0, 3).mapToObj(_ -> append(OTHER_TABLE, 5, 1).status()))
        .containsExactly(Status.SEQUENCE_GAP, Status.SEQUENCE_GAP, Status.COMMITTED);
  }

  @Test
  void version3SharesTheCapacityAndResumesNoProducer() {
    isVersion3 = true;
    floodTable();
    producers.expire(nowMillis, TimeGaps.NONE, _ -> false, 3);
    assertThat(append(OTHER_TABLE, 100, 0).isAcknowledged()).isFalse();
    nowMillis += MIN_AGE_MILLIS + 1;
    assertThat(append(OTHER_TABLE, 100, 0).status()).isEqualTo(Status.COMMITTED);
    assertThat(IntStream.range(0, 5).mapToObj(_ -> append(FLOODED_TABLE, 0, 1)))
        .noneMatch(AppendResult::isAcknowledged);
  }

  private void floodTable() {
    for (int producerId = 0; producerId < CAPACITY; producerId++) {
      assertThat(append(FLOODED_TABLE, producerId, 0).status()).isEqualTo(Status.COMMITTED);
    }
  }

  private AppendResult append(int tableId, long producerId, int sequence) {
    var batch =
        new BatchDescriptor(
            tableId, 0, ProducerKey.forKafka(producerId, 0, sequence), 1, sequence, 100);
    return producers.sequence(batch, 1, 0, nowMillis, isVersion3 ? 3 : 5);
  }
}
