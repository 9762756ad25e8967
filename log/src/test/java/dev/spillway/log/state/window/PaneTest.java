package dev.spillway.log.state.window;

import static dev.spillway.log.state.SequencerFixture.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.SequencerFixture;
import dev.spillway.log.state.WindowTable;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.result.ResultIndex;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Panes, and the agreement of a view's rows with its dead letters. The view has one row group. */
class PaneTest {
  private static final int VIEW_ID = 2;
  private static final long START = 1_000_000;
  private static final long PANE_END = START + 1000;
  private static final IntervalId.Window WINDOW_ID = SequencerFixture.getWindowId(VIEW_ID, START);
  private static final IntervalId PANE_ID = new IntervalId.Pane(WINDOW_ID, PANE_END);
  private static final long END = START + 2000;
  private static final int ROWS = 0;
  private static final int DEAD_LETTERS = 1;

  private final SequencerFixture sequencer =
      new SequencerFixture(SequencerFixture.createView(VIEW_ID, 2000));
  private final WindowTable windows = sequencer.state.getWindows();

  @Test
  void paneReleasesItsInputAndLastsUntilItsWindowIsPublished() {
    fillFirstSecond();
    long paneChunkId = commit(PANE_ID, ROWS, 5, 0);

    assertThat(windows.getSlices()).isEmpty();
    assertThat(sequencer.state.isGarbage(paneChunkId)).isFalse();

    append(3);
    sequencer.advanceTo(END);
    commit(WINDOW_ID, ROWS, 8, 0);

    assertThat(sequencer.getPublished(VIEW_ID))
        .extracting(PublishedWindows::acknowledgedCount)
        .containsExactly(8L);
    assertThat(sequencer.state.isGarbage(paneChunkId)).isTrue();
  }

  @Test
  void windowMustCoverItsPanes() {
    fillFirstSecond();
    commit(PANE_ID, ROWS, 5, 0);
    append(3);
    sequencer.advanceTo(END);

    commit(WINDOW_ID, ROWS, 3, 0);

    assertThat(sequencer.getPublished(VIEW_ID)).isEmpty();
  }

  @Test
  void droppedViewReleasesItsPanes() {
    fillFirstSecond();
    long paneChunkId = commit(PANE_ID, ROWS, 5, 0);

    sequencer.setViews();

    assertThat(sequencer.state.isGarbage(paneChunkId)).isTrue();
  }

  @Test
  void deadLettersOfAViewArePublishedWithThoseOfItsTable() {
    fillFirstSecond();
    commit(PANE_ID, ROWS, 5, 77);
    assertThat(getPane().isComplete()).isFalse();

    commit(PANE_ID, DEAD_LETTERS, 5, 77);

    assertThat(sequencer.getPublished(ResultIndex.DEAD_LETTERS))
        .singleElement()
        .extracting(
            PublishedWindows::startMillis,
            PublishedWindows::acknowledgedCount,
            PublishedWindows::deadLetterCount)
        .containsExactly(START, 5L, 1L);
  }

  @Test
  void resultsThatDisagreeOnTheDeadLettersAreDiscarded() {
    fillFirstSecond();

    List<Long> chunkIds =
        List.of(commit(PANE_ID, ROWS, 5, 77), commit(PANE_ID, DEAD_LETTERS, 5, 78));

    assertThat(getPane().getGeneration()).isOne();
    assertThat(getPane().hasResult(ROWS)).isFalse();
    assertThat(chunkIds).allMatch(sequencer.state::isGarbage);
  }

  @Test
  void deadLetterOfARecordThatAllRowsCountIsDropped() {
    fillFirstSecond();

    long chunkId = commit(PANE_ID, DEAD_LETTERS, 5, 77);
    commit(PANE_ID, ROWS, 5, 0);

    assertThat(getPane().isComplete()).isTrue();
    assertThat(sequencer.getPublished(ResultIndex.DEAD_LETTERS)).isEmpty();
    assertThat(sequencer.state.isGarbage(chunkId)).isTrue();
  }

  private void fillFirstSecond() {
    append(5);
    sequencer.advanceTo(PANE_END);
    sequencer.commitResult(-TABLE_ID, START, 0, 5);
  }

  private void append(int recordCount) {
    sequencer.append(ProducerKey.ANONYMOUS, recordCount, 0);
  }

  private long commit(IntervalId intervalId, int group, long recordCount, long digest) {
    long deadLetterCount = digest == 0 ? 0 : 1;
    return sequencer.commitChunk(
        new ResultHeader(intervalId, group, 0, true, 1, recordCount, deadLetterCount, digest, 0),
        0);
  }

  private PendingInterval getPane() {
    return windows.findInterval(PANE_ID).orElseThrow();
  }
}
