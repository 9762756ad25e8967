package dev.spillway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.command.ResultHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A view retains more chunks than one entry releases. */
class ChunkReleaseTest {
  private static final int VIEW_ID = 2;
  private static final int WINDOW_COUNT = 10;
  private static final int CHUNKS_PER_WINDOW = 500;

  private final SequencerFixture sequencer =
      new SequencerFixture(SequencerFixture.createView(VIEW_ID, 1000));

  @BeforeEach
  void publishWindows() {
    for (int window = 0; window < WINDOW_COUNT; window++) {
      long startMillis = sequencer.timeMillis;
      sequencer.append(ProducerKey.ANONYMOUS, 1, 0);
      sequencer.advanceTo(startMillis + 1000);
      List<Proposal> proposals = new ArrayList<>();
      for (int index = 0; index < CHUNKS_PER_WINDOW; index++) {
        long id = sequencer.allocateId(ProposalKind.RESULT);
        boolean isLast = index == CHUNKS_PER_WINDOW - 1;
        ResultHeader header =
            new ResultHeader(
                SequencerFixture.getWindowId(VIEW_ID, startMillis),
                0,
                index,
                isLast,
                1,
                1,
                0,
                0,
                0);
        ChunkDescriptor chunk = new ChunkDescriptor(id, 10, 0, List.of(0), 1);
        proposals.add(Proposal.create(id, new Command.CommitResult(header, Optional.of(chunk))));
      }
      sequencer.apply(proposals);
      sequencer.commitResult(-SequencerFixture.TABLE_ID, startMillis, 0, 1);
    }
    assertThat(countChunks()).isEqualTo(WINDOW_COUNT * CHUNKS_PER_WINDOW);
  }

  @Test
  void droppedViewReleasesItsChunksOverSeveralEntries() {
    sequencer.setViews();

    assertReleasedInSteps();
  }

  @Test
  void loweredRetentionReleasesChunksOverSeveralEntries() {
    sequencer.advanceTo(sequencer.timeMillis + 1000);
    sequencer.applyAsLeader(new Command.SetRetention(Optional.of(1L), Optional.empty()));

    assertReleasedInSteps();
  }

  private void assertReleasedInSteps() {
    assertThat(countChunks()).isBetween(2_500L, 4_000L);
    for (int entry = 0; entry < 3; entry++) {
      sequencer.advanceTo(sequencer.timeMillis + 10);
    }
    assertThat(countChunks()).isZero();
    assertThat(sequencer.state.getChunks().getGroupSizes()).isEmpty();
  }

  private long countChunks() {
    return sequencer.state.getChunks().stream().count();
  }
}
