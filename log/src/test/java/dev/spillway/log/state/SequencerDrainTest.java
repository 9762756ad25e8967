package dev.spillway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.ProducerKey;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SequencerDrainTest {
  @Test
  void inputThatNoWindowFinishesHoldsItsNodeForALimitedTime() {
    SequencerFixture sequencer = new SequencerFixture(SequencerFixture.createView(2, 1_000));
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    Member member = sequencer.state.getMembership().findByNodeId(0).orElseThrow();

    sequencer.runFor(Duration.ofSeconds(5));
    assertThat(sequencer.state.hasUnfinishedUnit(member)).isTrue();
    sequencer.runFor(Duration.ofSeconds(10));

    assertThat(sequencer.state.getWindows().getSlices()).isNotEmpty();
    assertThat(sequencer.state.hasUnfinishedUnit(member)).isFalse();
  }
}
