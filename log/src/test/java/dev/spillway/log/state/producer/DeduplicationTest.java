package dev.spillway.log.state.producer;

import static dev.spillway.log.state.command.ProducerKey.forKafka;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.SequencerFixture;
import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult.Status;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  /**
   * A Java producer sends four successors before a redirect to the same node, and four after it.
   */
  @Test
  void remembersARedirectedBatchBehindEightSuccessors() {
    IntStream.rangeClosed(0, 8)
        .forEach(sequence -> sequencer.append(forKafka(1, 0, sequence), 1, sequence));

    assertThat(sequencer.append(forKafka(1, 0, 0), 1, 0).status()).isEqualTo(Status.DUPLICATE);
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

  /**
   * The retry of batch 10 waits on a slow node, while its partition returns to the node that stored
   * it. Batch 10 was redirected, or batch 15 is the first on a new connection.
   */
  @ParameterizedTest
  @ValueSource(ints = {10, 15})
  void remembersABatchWhoseRetryIsOvertakenOnItsOwnNode(int pathChangeSequence) {
    for (int sequence = 0; sequence < 500; sequence++) {
      ProducerKey key = forKafka(1, 0, sequence);
      sequencer.append(
          new BatchDescriptor(
              SequencerFixture.TABLE_ID,
              0,
              key,
              1,
              sequence,
              0,
              100,
              sequence == pathChangeSequence));
    }

    assertThat(sequencer.append(forKafka(1, 0, 10), 1, 10).baseOffset()).isEqualTo(10);
  }

  @Test
  void remembersABatchThroughManyChangesOfNodeForAMinute() {
    for (int sequence = 0; sequence < 400; sequence++) {
      if (sequence % 20 == 1) {
        sequencer.changeNode();
      }
      sequencer.timeMillis += 100;
      sequencer.append(forKafka(1, 0, sequence), 1, sequence);
    }
    assertThat(sequencer.append(forKafka(1, 0, 0), 1, 0).status()).isEqualTo(Status.DUPLICATE);

    sequencer.timeMillis += 61_000;
    sequencer.changeNode();
    sequencer.append(forKafka(1, 0, 400), 1, 400);

    assertThat(sequencer.append(forKafka(1, 0, 0), 1, 0).status()).isEqualTo(Status.PAST_SEQUENCE);
    assertThat(sequencer.append(forKafka(1, 0, 380), 1, 380).status()).isEqualTo(Status.DUPLICATE);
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
