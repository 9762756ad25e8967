package dev.spillway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.codec.Release;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.window.Slice;
import dev.spillway.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeatureLevelsTest {
  private static final Release FIRST_RELEASE = new Release("test", 2, 3);
  private static final Release NEXT_RELEASE = new Release("next", 3, 5);

  private final SequencerFixture sequencer = new SequencerFixture(FIRST_RELEASE);

  @Test
  void sliceIsPinnedToTheHighestLevelOfTheFirstNode() {
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);

    SequencerState restored = SequencerState.decodeSnapshot(sequencer.state.encodeSnapshot());
    assertThat(restored.getFeatureLevels().getCommittedLevel()).isEqualTo(3);
    assertThat(restored.getFeatureLevels().findRelease(0)).contains(FIRST_RELEASE);
    assertThat(restored.getWindows().getSlices())
        .extracting(Slice::getFeatureLevel)
        .containsExactly(3);
  }

  @Test
  void newerNodeJoinsWithoutRaisingTheLevel() {
    register(1, NEXT_RELEASE);

    assertThat(sequencer.state.getMembership().findByNodeId(1)).isPresent();
    assertThat(sequencer.state.getFeatureLevels().getCommittedLevel()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, a newer release", "4, 5, an older release"})
  void nodeWithoutTheCommittedLevelIsRefused(int minLevel, int maxLevel, String expectedRemedy) {
    Release release = new Release("test", minLevel, maxLevel);

    register(1, release);

    assertThat(sequencer.state.getMembership().findByNodeId(1)).isEmpty();
    assertThat(release.findRefusalReason(3).orElseThrow())
        .contains("feature level 3", "levels " + minLevel + " to " + maxLevel, expectedRemedy);
  }

  @Test
  void levelRisesOnlyWhileEveryMemberRunsAndSupportsIt() {
    register(0, NEXT_RELEASE);
    register(1, NEXT_RELEASE);
    register(1, FIRST_RELEASE);
    assertRefused(4, "node 1 runs release test, which supports only levels 2 to 3");
    register(1, NEXT_RELEASE);
    sequencer.applyAsLeader(new Command.Fence(getIncarnation(1)));
    assertRefused(4, "node 1 is down");
    register(1, NEXT_RELEASE);
    assertRefused(5, "the only level that can follow is 4");

    sequencer.applyAsLeader(new Command.SetFeatureLevel(4));

    assertThat(getLevel()).isEqualTo(4);
    assertRefused(3, "the cluster is at feature level 4");
    int incarnation = getIncarnation(1);
    register(1, FIRST_RELEASE);
    assertThat(getIncarnation(1)).isEqualTo(incarnation);
  }

  @Test
  void sliceKeepsItsLevelAndDefersTheLevelAfterNext() {
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    register(0, NEXT_RELEASE);

    sequencer.applyAsLeader(new Command.SetFeatureLevel(4));

    assertThat(getLevel()).isEqualTo(4);
    assertThat(sequencer.state.getWindows().getSlices())
        .extracting(slice -> slice.plan().featureLevel())
        .containsExactly(3);
    assertRefused(5, "table events still has input of feature level 3");
  }

  private void assertRefused(int level, String expectedReason) {
    int previousLevel = getLevel();
    assertThat(new LevelUpgrade(sequencer.state).findRefusalReason(level).orElseThrow())
        .contains(expectedReason);
    sequencer.applyAsLeader(new Command.SetFeatureLevel(level));
    assertThat(getLevel()).isEqualTo(previousLevel);
  }

  private int getLevel() {
    return sequencer.state.getFeatureLevels().getCommittedLevel();
  }

  private int getIncarnation(int nodeId) {
    return sequencer.state.getMembership().findByNodeId(nodeId).map(Member::incarnation).orElse(0);
  }

  private void register(int nodeId, Release release) {
    Address address = new Address("localhost", 1);
    sequencer.applyAsLeader(
        new Command.Register(
            nodeId,
            1,
            getIncarnation(nodeId),
            new NodeAddresses(address, address, address),
            false,
            release));
  }
}
