package dev.spillway.log.state;

import static dev.spillway.log.state.ProducerKey.forKafka;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.AppendResult.Status;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DeduplicationTest {
  private final SequencerFixture sequencer = new SequencerFixture();

  @Test
  void acknowledgesRetryWithFirstOffsetAndTime() {
    sequencer.append(forKafka(1, 0, 0), 3, 10);
    AppendResult first = sequencer.append(forKafka(1, 0, 3), 2, 11);
    sequencer.timeMillis += 5_000;

    assertThat(sequencer.append(forKafka(1, 0, 3), 2, 11))
        .isEqualTo(new AppendResult(Status.DUPLICATE, 3, first.arrivalMillis(), ""));
    assertThat(sequencer.state.getEventCount()).isEqualTo(5);
  }

  @Test
  void neverRefusesRetryOfCommittedBatch() {
    sequencer.append(forKafka(1, 0, 0), 3, 10);

    assertThat(appendRefused(forKafka(1, 0, 0), 10).status()).isEqualTo(Status.DUPLICATE);
    assertThat(appendRefused(forKafka(1, 0, 3), 11).status()).isEqualTo(Status.REFUSED);
    assertThat(sequencer.append(forKafka(1, 0, 3), 3, 11).baseOffset()).isEqualTo(3);
  }

  @Test
  void gapIsRetriableUntilTheMissingBatchIsAbandoned() {
    assertThat(sequencer.append(forKafka(1, 0, 3), 1, 11).status()).isEqualTo(Status.SEQUENCE_GAP);
    sequencer.timeMillis += 6_000;
    appendRefused(forKafka(1, 0, 0), 10);
    assertThat(sequencer.append(forKafka(1, 0, 3), 1, 11).status()).isEqualTo(Status.SEQUENCE_GAP);
    sequencer.timeMillis += 6_000;
    assertThat(sequencer.append(forKafka(1, 0, 3), 1, 11).status()).isEqualTo(Status.SEQUENCE_GAP);
    assertThat(sequencer.append(forKafka(1, 0, 3), 1, 11).status()).isEqualTo(Status.OUT_OF_ORDER);
    assertThat(sequencer.state.getEventCount()).isZero();
  }

  @Test
  void neitherStoresNorAcknowledgesBatchesRenumberedByAnEpochBump() {
    sequencer.append(forKafka(1, 0, 0), 2, 10);
    sequencer.append(forKafka(1, 0, 2), 2, 11);
    sequencer.append(forKafka(1, 0, 4), 2, 12);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(sequencer.append(forKafka(1, 1, 0), 2, 11).status()).isEqualTo(Status.RENUMBERED);
    }
    assertThat(sequencer.append(forKafka(1, 2, 0), 2, 12).status()).isEqualTo(Status.RENUMBERED);
    assertThat(sequencer.append(forKafka(1, 3, 0), 2, 13).status()).isEqualTo(Status.COMMITTED);
    assertThat(sequencer.append(forKafka(1, 0, 6), 2, 13).status()).isEqualTo(Status.STALE_EPOCH);
    assertThat(sequencer.state.getEventCount()).isEqualTo(8);
  }

  /** franz-go 1.22.1 fails a stored batch, and pipelines two others from the same sequence. */
  @Test
  void recognizesARenumberedBatchBehindANewOne() {
    sequencer.append(forKafka(1, 0, 0), 2, 10);

    assertThat(sequencer.append(forKafka(1, 0, 0), 2, 11).status()).isEqualTo(Status.PAST_SEQUENCE);
    assertThat(sequencer.append(forKafka(1, 0, 2), 2, 12).status()).isEqualTo(Status.COMMITTED);
    assertThat(sequencer.append(forKafka(1, 1, 0), 2, 11).status()).isEqualTo(Status.COMMITTED);
    assertThat(sequencer.append(forKafka(1, 1, 2), 2, 12).status()).isEqualTo(Status.RENUMBERED);
  }

  @Test
  void countsEqualContentUnderDifferentSequences() {
    sequencer.append(forKafka(1, 0, 0), 1, 10);
    assertThat(sequencer.append(forKafka(1, 0, 1), 1, 10).status()).isEqualTo(Status.COMMITTED);
  }

  @Test
  void doesNotAcknowledgeAForgottenBatch() {
    IntStream.range(0, 20)
        .forEach(sequence -> sequencer.append(forKafka(1, 0, sequence), 1, sequence));
    assertThat(sequencer.append(forKafka(1, 0, 2), 1, 2).status()).isEqualTo(Status.PAST_SEQUENCE);
  }

  @Test
  void remembersTheLastBatchesOfPreviousNodesBehindManyNewerOnes() {
    AppendResult first = sequencer.append(forKafka(1, 0, 0), 1, 0);
    for (int sequence = 1; sequence < 100; sequence++) {
      if (sequence == 5 || sequence == 50) {
        sequencer.changeNode();
      }
      sequencer.timeMillis += 20;
      sequencer.append(forKafka(1, 0, sequence), 1, sequence);
    }

    assertThat(sequencer.append(forKafka(1, 0, 0), 1, 0))
        .isEqualTo(new AppendResult(Status.DUPLICATE, 0, first.arrivalMillis(), ""));
    assertThat(sequencer.append(forKafka(1, 0, 49), 1, 49).baseOffset()).isEqualTo(49);
    assertThat(sequencer.state.getEventCount()).isEqualTo(100);
  }

  @Test
  void recognizesARenumberedBatchOfAPreviousNodeBehindManyNewerOnes() {
    for (int sequence = 0; sequence < 30; sequence++) {
      if (sequence == 2) {
        sequencer.changeNode();
      }
      sequencer.append(forKafka(1, 0, sequence), 1, 100 + sequence);
    }

    assertThat(sequencer.append(forKafka(1, 1, 0), 1, 101).status()).isEqualTo(Status.RENUMBERED);
    assertThat(sequencer.append(forKafka(1, 2, 0), 1, 200).baseOffset()).isEqualTo(30);
  }

  /**
   * As in Kafka: the client gives up on the first of three stored events, and regroups the rest.
   */
  @Test
  void storesEventsAgainThatAreRegroupedAndRenumbered() {
    sequencer.append(describeBatch(forKafka(1, 0, 0), "a", "b", "c"));
    sequencer.append(describeBatch(forKafka(1, 1, 0), "b", "c"));

    assertThat(sequencer.state.getEventCount()).isEqualTo(5);
  }

  /** The first event is acknowledged, and an equal one follows an epoch bump. */
  @Test
  void doesNotAcknowledgeANewBatchThatEqualsOneOfThePreviousEpoch() {
    sequencer.append(describeBatch(forKafka(1, 0, 0), "a"));

    assertThat(sequencer.append(describeBatch(forKafka(1, 1, 0), "a")).isAcknowledged()).isFalse();
    assertThat(sequencer.state.getEventCount()).isEqualTo(1);
  }

  /** All events have the same create time. */
  private static BatchDescriptor describeBatch(ProducerKey key, String... values) {
    return new BatchDescriptor(
        SequencerFixture.TABLE_ID, 0, key, values.length, List.of(values).hashCode(), 100);
  }

  @Test
  void sequencesWrap() {
    int sequence = 0;
    for (int index = 0; index < 2_200; index++) {
      assertThat(sequencer.append(forKafka(1, 0, sequence), 1_000_000, index).status())
          .isEqualTo(Status.COMMITTED);
      sequence = (sequence + 1_000_000) & Integer.MAX_VALUE;
    }
    assertThat(sequence).isLessThan(100_000_000);
  }

  @Test
  void idempotencyKeyRejectsOtherContentAndOutlivesAnOutage() {
    ProducerKey key = ProducerKey.forIdempotencyKey("order-1");
    sequencer.append(key, 4, 10);
    sequencer.advanceTo(sequencer.timeMillis + Duration.ofHours(5).toMillis());

    assertThat(sequencer.append(key, 4, 11).status()).isEqualTo(Status.CONFLICT);
    assertThat(sequencer.append(key, 4, 10).status()).isEqualTo(Status.DUPLICATE);
  }

  @Test
  void expiredProducerResumesAtItsOldestBatchButANewOneStartsAtZero() {
    sequencer.append(forKafka(5, 0, 0), 1, 10);
    sequencer.runFor(Duration.ofDays(7).plusSeconds(1));
    for (int sequence : List.of(3, 3, 2, 3, 3, 3, 2)) {
      assertThat(getStatus(forKafka(5, 0, sequence), 1)).isEqualTo(Status.SEQUENCE_GAP);
      assertThat(getStatus(forKafka(6, 0, 1), 1)).isEqualTo(Status.SEQUENCE_GAP);
    }
    assertThat(getStatus(forKafka(5, 0, 2), 1)).isEqualTo(Status.COMMITTED);
    assertThat(getStatus(forKafka(5, 0, 3), 1)).isEqualTo(Status.COMMITTED);
    assertThat(getStatus(forKafka(5, 0, 1), 1)).isEqualTo(Status.PAST_SEQUENCE);
  }

  @ParameterizedTest
  @CsvSource({"0, 4", "0, 10", "4, 6", "4, 7", "0, 11", "2147483647, 2"})
  void neitherStoresNorAcknowledgesAnotherBatchAtStoredSequences(int sequence, int recordCount) {
    sequencer.append(forKafka(1, 0, 0), 10, 77);

    assertThat(getStatus(forKafka(1, 0, sequence), recordCount)).isEqualTo(Status.PAST_SEQUENCE);
    assertThat(sequencer.state.getEventCount()).isEqualTo(10);
  }

  @Test
  void comparesARetryByValuesAndARenumberedBatchByCreateTimesToo() {
    assertThat(appendValues(forKafka(1, 0, 0), 10, 7)).isEqualTo(Status.COMMITTED);
    assertThat(appendValues(forKafka(1, 0, 0), 11, 7)).isEqualTo(Status.DUPLICATE);
    assertThat(appendValues(forKafka(1, 0, 0), 12, 9)).isEqualTo(Status.PAST_SEQUENCE);
    assertThat(appendValues(forKafka(1, 1, 0), 13, 7)).isEqualTo(Status.COMMITTED);
  }

  @Test
  void storesEachSourceOffsetOnceAndInOrder() {
    assertThat(appendRange(10, 10, 20).status()).isEqualTo(Status.SEQUENCE_GAP);
    assertThat(appendRange(0, 5, 10).status()).isEqualTo(Status.COMMITTED);
    for (int attempt = 0; attempt < 10; attempt++) {
      sequencer.timeMillis += 6_000;
      assertThat(appendRange(20, 20, 30).status()).isEqualTo(Status.SEQUENCE_GAP);
    }
    assertThat(appendRange(10, 12, 20).status()).isEqualTo(Status.COMMITTED);

    assertThat(appendRange(0, 5, 7).status()).isEqualTo(Status.DUPLICATE);
    assertThat(appendRange(7, 7, 20).status()).isEqualTo(Status.DUPLICATE);
    assertThat(appendRange(7, 7, 21)).isEqualTo(AppendResult.forOverlap(13));
    assertThat(appendRange(20, 20, 1L << 40).status()).isEqualTo(Status.COMMITTED);
    assertThat(appendRange(0, 5, 1L << 41)).isEqualTo(AppendResult.forOverlap(Integer.MAX_VALUE));
    assertThat(sequencer.state.getEventCount()).isEqualTo(6);
  }

  @Test
  void sourceWithoutStateResumesAtTheBatchThatIsRetried() {
    for (long offset : List.of(20L, 10L, 30L, 10L)) {
      assertThat(appendRange(offset, offset, offset + 10).status()).isEqualTo(Status.SEQUENCE_GAP);
    }
    assertThat(appendRange(10, 10, 20).status()).isEqualTo(Status.COMMITTED);
    assertThat(appendRange(20, 20, 30).status()).isEqualTo(Status.COMMITTED);
  }

  /** As after a restore or a recreated table, and then a reset of the connector's offsets. */
  @Test
  void storesSourceOffsetsThatAnEarlierTaskHasSkipped() {
    assertThat(appendRange(0, 10, 20).status()).isEqualTo(Status.COMMITTED);
    assertThat(appendRange(0, 40, 50).status()).isEqualTo(Status.COMMITTED);

    assertThat(appendRange(0, 0, 50)).isEqualTo(AppendResult.forOverlap(10));
    assertThat(appendRange(0, 0, 10).status()).isEqualTo(Status.COMMITTED);
    assertThat(appendRange(10, 10, 50)).isEqualTo(AppendResult.forOverlap(10));
    assertThat(appendRange(10, 10, 20).status()).isEqualTo(Status.DUPLICATE);
    assertThat(appendRange(20, 20, 40).status()).isEqualTo(Status.COMMITTED);
    assertThat(appendRange(0, 0, 50).status()).isEqualTo(Status.DUPLICATE);
  }

  /** Each task starts behind a transaction marker. */
  @Test
  void remembersTheSourceOffsetsOfManyTasks() {
    for (Status expected : List.of(Status.COMMITTED, Status.DUPLICATE)) {
      for (long offset = 0; offset < 3_000; offset += 10) {
        assertThat(appendRange(0, offset, offset + 9).status()).isEqualTo(expected);
      }
    }
  }

  /** The source has lost the offsets from 6 on, and has new records with timestamp 200 there. */
  @Test
  void storesNewerRecordsAtTheOffsetsOfATruncatedSource() {
    assertThat(appendRange(new SourceRange(0, 0, 10, 0, 100)).status()).isEqualTo(Status.COMMITTED);

    assertThat(appendRange(new SourceRange(0, 4, 8, 0, 200))).isEqualTo(AppendResult.forOverlap(2));
    assertThat(appendRange(new SourceRange(10, 10, 12, 200, 200)).status())
        .isEqualTo(Status.SEQUENCE_GAP);
    assertThat(appendRange(new SourceRange(0, 4, 6, 0, 100)).status()).isEqualTo(Status.DUPLICATE);
    assertThat(appendRange(new SourceRange(6, 6, 8, 100, 200)))
        .isEqualTo(AppendResult.forOverlap(1));
    assertThat(appendRange(new SourceRange(6, 6, 7, 100, 200)).status())
        .isEqualTo(Status.COMMITTED);
    assertThat(appendRange(new SourceRange(7, 7, 10, 200, 200)).status())
        .isEqualTo(Status.COMMITTED);
    assertThat(appendRange(new SourceRange(0, 0, 10, 0, 200)).status()).isEqualTo(Status.DUPLICATE);
  }

  /** Leader epoch 2 has replaced the offsets from 6 on, with older timestamps. */
  @Test
  void storesTheRecordsOfAnotherLeaderEpochAtStoredOffsets() {
    List<SourceRange> ranges =
        List.of(
            new SourceRange(0, 0, 10, 0, 100, 1),
            // This batch overtakes its predecessor.
            new SourceRange(8, 8, 12, 90, 90, 2),
            new SourceRange(6, 6, 8, 90, 90, 2),
            // Another election returns to the first replica.
            new SourceRange(0, 10, 11, 0, 80, 1));
    for (Status expected : List.of(Status.COMMITTED, Status.DUPLICATE)) {
      assertThat(ranges).map(range -> appendRange(range).status()).containsOnly(expected);
    }
  }

  /** As before and after an upgrade of the plugin. */
  @Test
  void unknownLeaderEpochMatchesEveryEpoch() {
    assertThat(appendRange(new SourceRange(0, 0, 10, 0, 100)).status()).isEqualTo(Status.COMMITTED);

    assertThat(appendRange(new SourceRange(0, 4, 20, 0, 100, 3)))
        .isEqualTo(AppendResult.forOverlap(6));
    assertThat(appendRange(new SourceRange(0, 4, 10, 0, 100, 3)).status())
        .isEqualTo(Status.DUPLICATE);
    assertThat(appendRange(new SourceRange(10, 10, 20, 100, 100, 3)).status())
        .isEqualTo(Status.COMMITTED);
    assertThat(appendRange(new SourceRange(30, 30, 40, 100, 100, 4)).status())
        .isEqualTo(Status.SEQUENCE_GAP);
    assertThat(appendRange(new SourceRange(10, 10, 30, 100, 100)))
        .isEqualTo(AppendResult.forOverlap(10));
    assertThat(appendRange(new SourceRange(10, 10, 20, 100, 100)).status())
        .isEqualTo(Status.DUPLICATE);
  }

  @Test
  @ExpectedToFail(
      value = "N220: a reused source offset and epoch with an older timestamp count as stored",
      withExceptions = AssertionError.class)
  void storesOlderRecordsAtTheOffsetsOfATruncatedSource() {
    ProducerKey lost = ProducerKey.forSource(1, new SourceRange(0, 0, 1, 0, 100));
    ProducerKey replacing = ProducerKey.forSource(1, new SourceRange(0, 0, 1, 0, 90));
    sequencer.append(describeBatch(lost, "a"));
    sequencer.append(describeBatch(replacing, "b"));

    assertThat(sequencer.state.getEventCount()).isEqualTo(2);
  }

  private AppendResult appendRange(long requiredOffset, long firstOffset, long endOffset) {
    return appendRange(new SourceRange(requiredOffset, firstOffset, endOffset, 0, 0));
  }

  private AppendResult appendRange(SourceRange range) {
    return sequencer.append(ProducerKey.forSource(-1, range), 2, 0);
  }

  private Status getStatus(ProducerKey key, int recordCount) {
    return sequencer.append(key, recordCount, key.sequence()).status();
  }

  private Status appendValues(ProducerKey key, long digest, int valueDigest) {
    return sequencer
        .append(new BatchDescriptor(SequencerFixture.TABLE_ID, 0, key, 3, digest, valueDigest, 100))
        .status();
  }

  private AppendResult appendRefused(ProducerKey key, long digest) {
    return sequencer.append(new BatchDescriptor(SequencerFixture.TABLE_ID, 0, key, 3, digest, 0));
  }
}
