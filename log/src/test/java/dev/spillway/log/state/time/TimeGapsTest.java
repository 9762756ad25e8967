package dev.spillway.log.state.time;

import static dev.spillway.log.state.SequencerFixture.createView;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.SequencerFixture;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.producer.AppendResult.Status;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TimeGapsTest {
  private static final int VIEW_ID = 2;

  @Test
  void stepOfTheClocksDeletesNeitherResultsNorProducers() {
    SequencerFixture sequencer = new SequencerFixture(createView(VIEW_ID, 1_000));
    sequencer.applyAsLeader(
        new Command.SetRetention(
            Optional.of(Duration.ofMinutes(30).toMillis()), Optional.of(1L << 30)));
    long chunkId = sequencer.publishWindow(VIEW_ID, 1);
    ProducerKey key = ProducerKey.forKafka(1, 0, 0);
    sequencer.append(key, 1, 10);

    sequencer.advanceTo(sequencer.timeMillis + Duration.ofDays(365).toMillis());
    sequencer.runFor(Duration.ofMinutes(30));

    assertThat(sequencer.state.isGarbage(chunkId)).isFalse();
    assertThat(sequencer.append(key, 1, 10).status()).isEqualTo(Status.DUPLICATE);
    sequencer.runFor(Duration.ofSeconds(1));
    assertThat(sequencer.state.isGarbage(chunkId)).isTrue();
  }

  @Test
  void cutoffSeparatesTheTimesThatAreOlderThanAnAge() {
    TimeGaps gaps = TimeGaps.NONE.withGap(10, 20).withGap(20, 25).withGap(30, 50);
    for (long nowMillis : new long[] {10, 25, 30, 50, 60}) {
      for (long ageMillis = 0; ageMillis < 40; ageMillis++) {
        for (long sinceMillis = 0; sinceMillis <= nowMillis; sinceMillis++) {
          assertThat(sinceMillis < gaps.computeCutoffMillis(ageMillis, nowMillis))
              .as("since %d, age %d, now %d", sinceMillis, ageMillis, nowMillis)
              .isEqualTo(gaps.computeAgeMillis(sinceMillis, nowMillis) > ageMillis);
        }
      }
    }
  }
}
