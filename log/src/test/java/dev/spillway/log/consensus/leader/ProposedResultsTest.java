package dev.spillway.log.consensus.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.SequencerFixture;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.ResultHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A window with two key groups. */
class ProposedResultsTest {
  private static final int VIEW_ID = 2;

  private final SequencerFixture sequencer =
      new SequencerFixture(SequencerFixture.createKeyedView(VIEW_ID, 1_000));
  private final ProposedResults results = new ProposedResults();
  private final long startMillis = sequencer.state.getTimeMillis();

  @BeforeEach
  void closeWindow() {
    sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
    sequencer.advanceTo(startMillis + 1_000);
  }

  @Test
  void onlyTheLastGroupIsUrgent() {
    assertThat(addChunk(1, true)).isFalse();
    assertThat(addChunk(1, true)).isFalse();
    assertThat(addChunk(0, true)).isTrue();
  }

  @Test
  void committedGroupsCount() {
    sequencer.commitChunk(createHeader(0, true), 0);
    assertThat(addChunk(1, true)).isTrue();
  }

  @Test
  void rejectedGroupsDoNotCount() {
    addChunk(0, true);
    results.removeChunk(createHeader(0, true));
    assertThat(addChunk(1, true)).isFalse();
  }

  @Test
  void chunkWithASuccessorIsUrgentAndCompletesNoGroup() {
    assertThat(addChunk(0, false)).isTrue();
    assertThat(addChunk(1, true)).isFalse();
  }

  private boolean addChunk(int group, boolean isLast) {
    return results.addChunk(createHeader(group, isLast), sequencer.state.getWindows());
  }

  private ResultHeader createHeader(int group, boolean isLast) {
    return new ResultHeader(
        SequencerFixture.getWindowId(VIEW_ID, startMillis), group, 0, isLast, 1, 1, 0, 0, 0);
  }
}
