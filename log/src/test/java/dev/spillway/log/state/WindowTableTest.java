package dev.spillway.log.state;

import static dev.spillway.log.state.SequencerFixture.TABLE_ID;
import static dev.spillway.log.state.SequencerFixture.createView;
import static dev.spillway.log.state.command.ProducerKey.ANONYMOUS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.spillway.log.state.command.BatchDescriptor;
import dev.spillway.log.state.command.ChunkDescriptor;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.Proposal;
import dev.spillway.log.state.command.ProposalId;
import dev.spillway.log.state.command.ProposalKind;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.result.ResultIndex;
import dev.spillway.log.state.window.Slice;
import java.util.List;
import org.junit.jupiter.api.Test;

class WindowTableTest {
  private static final long START = 1_000_000;
  private static final int VIEW_ID = 2;

  private final SequencerFixture sequencer = new SequencerFixture(createView(VIEW_ID, 1_000));

  @Test
  void publishesEachEmptyWindowOfAnOutageAndOneForALongGap() {
    sequencer.advanceTo(START + 1_000);
    sequencer.advanceTo(START + 3_600_000);
    sequencer.advanceTo(START + 86_400_000);
    sequencer.advanceTo(START + 86_401_000);

    assertThat(sequencer.getPublished(ResultIndex.WINDOW_RECEIPTS))
        .extracting(
            PublishedWindows::startMillis,
            PublishedWindows::windowMillis,
            PublishedWindows::windowCount,
            PublishedWindows::receiptOffset)
        .containsExactly(
            tuple(START, 1_000L, 1L, 0L),
            tuple(START + 1_000, 1_000L, 3_599L, 1L),
            tuple(START + 3_600_000, 82_800_000L, 1L, 3_600L),
            tuple(START + 86_400_000, 1_000L, 1L, 3_601L));
  }

  @Test
  void timeNeverGoesBackIntoClosedWindow() {
    sequencer.advanceTo(START + 1_000);
    sequencer.timeMillis = START + 400;

    assertThat(sequencer.append(ANONYMOUS, 1, 0).arrivalMillis()).isEqualTo(START + 1_000);
  }

  @Test
  void rejectsResultOfOpenOrPartlyCoveredWindow() {
    sequencer.append(ANONYMOUS, 5, 0);
    long early = sequencer.commitResult(VIEW_ID, START, 1, 5);
    sequencer.advanceTo(START + 1_000);
    long partial = sequencer.commitResult(VIEW_ID, START, 1, 4);

    assertThat(sequencer.getPublished(VIEW_ID)).isEmpty();
    assertThat(List.of(early, partial)).allMatch(sequencer.state::isGarbage);
  }

  @Test
  void rejectsResultWhoseReplicaIsNoMember() {
    sequencer.append(ANONYMOUS, 5, 0);
    sequencer.advanceTo(START + 1_000);
    long chunkId = sequencer.commitResult(VIEW_ID, START, 1, 5, 9);

    assertThat(sequencer.state.isGarbage(chunkId)).isTrue();
    assertThat(sequencer.getPublished(VIEW_ID)).isEmpty();
    sequencer.commitResult(VIEW_ID, START, 1, 5);
    assertThat(sequencer.getPublished(VIEW_ID)).hasSize(1);
  }

  @Test
  void publishesFirstResultOfEachWindowInOrder() {
    sequencer.append(ANONYMOUS, 5, 0);
    sequencer.timeMillis = START + 1_000;
    sequencer.append(ANONYMOUS, 7, 0);
    sequencer.advanceTo(START + 2_000);
    long second = sequencer.commitResult(VIEW_ID, START + 1_000, 2, 7);
    sequencer.commitResult(VIEW_ID, START + 1_000, 9, 7);
    assertThat(sequencer.getPublished(VIEW_ID)).isEmpty();

    long first = sequencer.commitResult(VIEW_ID, START, 3, 5);
    assertThat(sequencer.getPublished(VIEW_ID))
        .flatExtracting(PublishedWindows::listChunks)
        .containsExactly(
            new PublishedWindows.Chunk(0, 3, first), new PublishedWindows.Chunk(3, 2, second));
  }

  @Test
  void keepsInputUntilEveryOutputIsPublished() {
    sequencer.append(ANONYMOUS, 5, 0);
    long chunkId = ProposalId.create(1, ProposalKind.INPUT, 1);
    sequencer.advanceTo(START + 1_000);
    sequencer.commitResult(VIEW_ID, START, 1, 5);
    assertThat(sequencer.state.isGarbage(chunkId)).isFalse();

    sequencer.commitResult(-TABLE_ID, START, 0, 5);
    assertThat(sequencer.state.isGarbage(chunkId)).isTrue();
  }

  @Test
  void uncommittedChunkIsGarbageOnlyBehindFence() {
    long chunkId = ProposalId.create(1, ProposalKind.INPUT, 1);
    sequencer.advanceTo(START + 3_600_000);
    assertThat(sequencer.state.isGarbage(chunkId)).isFalse();

    sequencer.applyAsLeader(new Command.Fence(1));
    BatchDescriptor batch = new BatchDescriptor(TABLE_ID, 0, ANONYMOUS, 1, 0, 1);
    sequencer.apply(
        List.of(
            Proposal.create(
                chunkId,
                new Command.CommitInput(
                    new ChunkDescriptor(chunkId, 1, 0, List.of(0), 1),
                    List.of(batch),
                    Long.MAX_VALUE))));
    assertThat(sequencer.state.isGarbage(chunkId)).isTrue();
    assertThat(sequencer.state.getEventCount()).isZero();
  }

  @Test
  void newViewStartsAtItsFirstWholeWindow() {
    sequencer.timeMillis = START + 100;
    sequencer.append(ANONYMOUS, 1, 0);
    sequencer.setViews(createView(VIEW_ID, 1_000), createView(3, 300));
    for (long offsetMillis : List.of(450, 900, 1_050, 1_150, 1_450)) {
      sequencer.timeMillis = START + offsetMillis;
      sequencer.append(ANONYMOUS, 1, 0);
    }

    // Multiples of 300 fall at 200, 500, 800, 1,100 and 1,400 ms after START.
    assertThat(sequencer.state.getWindows().getSlices())
        .extracting(
            slice -> slice.startMillis() - START,
            slice -> slice.endMillis() - START,
            slice -> slice.plan().views().size())
        .containsExactly(
            tuple(0L, 400L, 1),
            tuple(400L, 500L, 1),
            tuple(800L, 1_000L, 2),
            tuple(1_000L, 1_100L, 2),
            tuple(1_100L, 1_200L, 2),
            tuple(1_400L, 1_500L, 2));
  }

  @Test
  void onlyTheLastSecondOfAWindowHasEarlySlices() {
    SequencerFixture slow = new SequencerFixture(createView(VIEW_ID, 2_000));
    for (long offsetMillis = 0; offsetMillis < 2_000; offsetMillis += 100) {
      slow.timeMillis = START + offsetMillis;
      slow.append(ANONYMOUS, 1, 0);
    }

    assertThat(slow.state.getWindows().getSlices())
        .extracting(slice -> slice.endMillis() - START, Slice::getRecordCount)
        .containsExactly(
            tuple(1_000L, 10L), tuple(1_400L, 4L), tuple(1_800L, 4L), tuple(2_000L, 2L));
  }

  @Test
  void expiredWindowsFreeTheirChunksAndKeepOffsets() {
    sequencer.append(ANONYMOUS, 5, 0);
    sequencer.advanceTo(START + 1_000);
    long chunkId = sequencer.commitResult(VIEW_ID, START, 3, 5);
    for (int second = 5; second <= 70; second += 5) {
      sequencer.advanceTo(START + second * 1_000L);
    }

    assertThat(sequencer.state.isGarbage(chunkId)).isTrue();
    assertThat(sequencer.getPublished(VIEW_ID).getFirst().parts().getFirst().baseOffset())
        .isEqualTo(3);
  }
}
