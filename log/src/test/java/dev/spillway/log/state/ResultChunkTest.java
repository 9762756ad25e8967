package dev.spillway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.result.PublishedWindows.Chunk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Results of several chunks. The fixture restores a snapshot before each entry. */
class ResultChunkTest {
  private static final int VIEW_ID = 2;
  private static final int RECORD_COUNT = 5;
  private static final int ROW_COUNT = 2;
  private static final int UNKNOWN_NODE_ID = 9;

  private final SequencerFixture sequencer =
      new SequencerFixture(SequencerFixture.createView(VIEW_ID, 1_000));
  private final long startMillis = sequencer.timeMillis;

  @BeforeEach
  void closeWindow() {
    sequencer.append(ProducerKey.ANONYMOUS, RECORD_COUNT, 0);
    sequencer.advanceTo(startMillis + 1_000);
  }

  @Test
  void lastChunkPublishesAllAndAllExpire() {
    long first = commitChunk(0, false);
    assertThat(sequencer.getPublished(VIEW_ID)).isEmpty();
    long last = commitChunk(1, true);
    assertPublished(first, last);

    while (sequencer.timeMillis < startMillis + 70_000) {
      sequencer.advanceTo(sequencer.timeMillis + 5_000);
    }
    assertThat(List.of(first, last)).allMatch(sequencer.state::isGarbage);
  }

  @Test
  void firstCompleteResultWinsAndTheOtherIsFreed() {
    long abandoned = commitChunk(0, false);
    sequencer.changeNode();
    assertPublished(commitChunk(0, false), commitChunk(1, true));
    assertThat(List.of(abandoned, commitChunk(0, false))).allMatch(sequencer.state::isGarbage);
  }

  @Test
  void chunkIsRejectedUnlessItsSenderStagedThePreviousOne() {
    commitChunk(0, false);
    sequencer.changeNode();
    assertThat(sequencer.state.isGarbage(commitChunk(1, true))).isTrue();
    assertThat(sequencer.getPublished(VIEW_ID)).isEmpty();
  }

  @Test
  void chunkWithAStaleReplicaCanBeSentAgain() {
    long first = commitChunk(0, false);
    long stale = sequencer.commitChunk(createHeader(1, true), UNKNOWN_NODE_ID);
    assertThat(sequencer.state.isGarbage(stale)).isTrue();
    assertPublished(first, commitChunk(1, true));
  }

  @Test
  void fenceFreesStagedChunks() {
    long staged = commitChunk(0, false);
    sequencer.applyAsLeader(new Command.Fence(1));
    assertThat(sequencer.state.isGarbage(staged)).isTrue();
  }

  @Test
  void droppingTheViewFreesStagedChunks() {
    long staged = commitChunk(0, false);
    sequencer.setViews();
    assertThat(sequencer.state.isGarbage(staged)).isTrue();
  }

  private long commitChunk(int index, boolean isLast) {
    return sequencer.commitChunk(createHeader(index, isLast), 0);
  }

  private ResultHeader createHeader(int index, boolean isLast) {
    return new ResultHeader(
        SequencerFixture.getWindowId(VIEW_ID, startMillis),
        0,
        index,
        isLast,
        ROW_COUNT,
        RECORD_COUNT,
        0,
        0,
        0);
  }

  private void assertPublished(long firstId, long lastId) {
    assertThat(sequencer.getPublished(VIEW_ID))
        .flatExtracting(PublishedWindows::listChunks)
        .containsExactly(new Chunk(0, ROW_COUNT, firstId), new Chunk(ROW_COUNT, ROW_COUNT, lastId));
    assertThat(List.of(firstId, lastId)).noneMatch(sequencer.state::isGarbage);
  }
}
