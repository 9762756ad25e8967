package dev.spillway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.FeatureRange;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.window.Slice;
import dev.spillway.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeatureLevelsTest {
  private static final FeatureRange FIRST_RANGE = new FeatureRange(2, 3);

  private final SequencerFixture sequencer = new SequencerFixture(FIRST_RANGE);

  @Test
  void sliceIsPinnedToTheHighestLevelOfTheFirstNode() {
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);

    SequencerState restored = SequencerState.decodeSnapshot(sequencer.state.encodeSnapshot());
    assertThat(restored.getFeatureLevels().getCommittedLevel()).isEqualTo(3);
    assertThat(restored.getFeatureLevels().findRange(0)).contains(FIRST_RANGE);
    assertThat(restored.getWindows().getSlices())
        .extracting(Slice::getFeatureLevel)
        .containsExactly(3);
  }

  @Test
  void newerNodeJoinsWithoutRaisingTheLevel() {
    register(new FeatureRange(3, 4));

    assertThat(sequencer.state.getMembership().findByNodeId(1)).isPresent();
    assertThat(sequencer.state.getFeatureLevels().getCommittedLevel()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, a newer release", "4, 5, an older release"})
  void nodeWithoutTheCommittedLevelIsRefused(int minLevel, int maxLevel, String expectedRemedy) {
    FeatureRange range = new FeatureRange(minLevel, maxLevel);

    register(range);

    assertThat(sequencer.state.getMembership().findByNodeId(1)).isEmpty();
    assertThat(sequencer.state.findFeatureRefusalReason(range).orElseThrow())
        .contains("feature level 3", "levels " + minLevel + " to " + maxLevel, expectedRemedy);
  }

  private void register(FeatureRange range) {
    Address address = new Address("localhost", 1);
    sequencer.applyAsLeader(
        new Command.Register(1, 1, 0, new NodeAddresses(address, address, address), false, range));
  }
}
