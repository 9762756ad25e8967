package dev.spillway.log.state;

import static dev.spillway.log.state.SequencerFixture.TABLE;
import static dev.spillway.log.state.SequencerFixture.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.spillway.log.state.LostInput.DamagedWindow;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.window.PendingInterval;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The refusal for lost input, and the skip of its windows. */
class LostInputTest {
  private static final int SHORT_VIEW_ID = 2;
  private static final int LONG_VIEW_ID = 3;
  private static final long START = 1_000_000;

  private final SequencerFixture sequencer =
      new SequencerFixture(
          SequencerFixture.createView(SHORT_VIEW_ID, 1000),
          SequencerFixture.createView(LONG_VIEW_ID, 5000));
  private final LostInput lostInput = new LostInput(sequencer.state);

  @Test
  void skipGivesUpOnlyTheWindowsOfTheLostChunk() {
    long lostChunkId = appendAt(START, 5);
    appendAt(START + 1000, 7);
    sequencer.advanceTo(START + 2000);
    sequencer.commitResult(SHORT_VIEW_ID, START + 1000, 1, 7);
    assertThat(lostInput.findRefusal(TABLE)).isEmpty();

    sequencer.applyAsLeader(new Command.MarkUnavailable(List.of(lostChunkId)));

    assertThat(lostInput.findRefusal(TABLE).orElseThrow().reason())
        .contains("spillway skip windows events");
    assertThat(lostInput.listDamagedWindows())
        .extracting(DamagedWindow::outputName, DamagedWindow::endMillis, DamagedWindow::recordCount)
        .containsExactlyInAnyOrder(
            tuple("dead letters of events", START + 1000, 5L),
            tuple("view2", START + 1000, 5L),
            tuple("view3", START + 5000, 12L));

    sequencer.applyAsLeader(new Command.SkipWindows(TABLE_ID));

    assertThat(lostInput.findRefusal(TABLE)).isEmpty();
    assertThat(sequencer.state.getChunks().contains(lostChunkId)).isFalse();
    assertThat(sequencer.getPublished(SHORT_VIEW_ID))
        .extracting(
            PublishedWindows::acknowledgedCount,
            PublishedWindows::skippedCount,
            PublishedWindows::getRowCount)
        .containsExactly(tuple(5L, 5L, 0L), tuple(7L, 0L, 1L));
  }

  @Test
  void skippedWindowThatIsStillOpenCountsItsLaterRecordsAndHasNoRows() {
    long lostChunkId = appendAt(START, 5);
    sequencer.advanceTo(START + 1000);
    sequencer.applyAsLeader(new Command.MarkUnavailable(List.of(lostChunkId)));
    sequencer.applyAsLeader(new Command.SkipWindows(TABLE_ID));

    appendAt(START + 2000, 3);
    appendAt(START + 4500, 2);
    assertThat(sequencer.getPublished(LONG_VIEW_ID)).isEmpty();
    sequencer.advanceTo(START + 5000);

    assertThat(sequencer.getPublished(LONG_VIEW_ID))
        .extracting(PublishedWindows::skippedCount, PublishedWindows::getRowCount)
        .containsExactly(tuple(10L, 0L));
  }

  @Test
  void lostResultWhoseInputRemainsIsComputedAgain() {
    long lostChunkId = appendAt(START, 5);
    appendAt(START + 1000, 7);
    sequencer.advanceTo(START + 2000);
    long lostResultId = sequencer.commitResult(SHORT_VIEW_ID, START + 1000, 1, 7);
    sequencer.applyAsLeader(new Command.MarkUnavailable(List.of(lostChunkId, lostResultId)));

    sequencer.applyAsLeader(new Command.SkipWindows(TABLE_ID));

    PendingInterval window =
        sequencer
            .state
            .getWindows()
            .findInterval(SequencerFixture.getWindowId(SHORT_VIEW_ID, START + 1000))
            .orElseThrow();
    assertThat(window.isComplete()).isFalse();
    assertThat(window.getGeneration()).isEqualTo(1);
  }

  @Test
  void skipAfterTheDataHasReturnedGivesUpNothing() {
    long chunkId = appendAt(START, 5);
    sequencer.advanceTo(START + 1000);
    sequencer.applyAsLeader(new Command.MarkUnavailable(List.of(chunkId)));
    sequencer.applyAsLeader(new Command.AddReplica(chunkId, 0));

    sequencer.applyAsLeader(new Command.SkipWindows(TABLE_ID));

    assertThat(sequencer.getPublished(SHORT_VIEW_ID)).isEmpty();
    assertThat(sequencer.state.getChunks().contains(chunkId)).isTrue();
  }

  /** Returns the id of the chunk. */
  private long appendAt(long timeMillis, int recordCount) {
    sequencer.advanceTo(timeMillis);
    sequencer.append(ProducerKey.ANONYMOUS, recordCount, 0);
    return sequencer.state.getChunks().stream().toList().getLast().chunkId();
  }
}
