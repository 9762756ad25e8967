package dev.spillway.log.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.spillway.engine.plan.KeyGroups;
import dev.spillway.log.state.command.Command;
import dev.spillway.log.state.command.IntervalId;
import dev.spillway.log.state.command.Member;
import dev.spillway.log.state.command.NodeAddresses;
import dev.spillway.log.state.command.ProducerKey;
import dev.spillway.log.state.command.ResultHeader;
import dev.spillway.log.state.result.PublishedWindows;
import dev.spillway.log.state.window.PendingInterval;
import dev.spillway.log.state.window.ViewWindow;
import dev.spillway.transport.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A keyed view with two partitions and windows of two seconds, in a cluster that grows. */
class KeyGroupChangeTest {
  private static final int VIEW_ID = 2;
  private static final long START = 1_000_000;
  private static final long WINDOW_MILLIS = 2000;

  private final SequencerFixture sequencer =
      new SequencerFixture(SequencerFixture.createKeyedView(VIEW_ID, WINDOW_MILLIS));

  @Test
  void windowAndItsPanesKeepTheKeyGroupsOfTheirFirstInput() {
    append();
    growToThreeNodes();
    sequencer.advanceTo(START + 1000);
    append();
    sequencer.advanceTo(START + WINDOW_MILLIS);
    append();

    assertThat(sequencer.state.getWindows().listIncompleteIntervals())
        .filteredOn(interval -> interval.getWindow() instanceof ViewWindow)
        .extracting(PendingInterval::getKeyGroups)
        .containsExactly(
            new KeyGroups(2, 2), new KeyGroups(2, 2), new KeyGroups(2, 3), new KeyGroups(2, 3));
  }

  @Test
  void keyGroupsOfOnePartitionArePublishedInIt() {
    growToThreeNodes();
    sequencer.advanceTo(START + 1000);
    append();
    sequencer.advanceTo(START + WINDOW_MILLIS);

    long[] chunkIds = {commitRows(0, 1), commitRows(1, 2), commitRows(2, 4)};

    assertThat(sequencer.getPublished(VIEW_ID).getLast().parts())
        .extracting(PublishedWindows.Part::chunks)
        .containsExactly(
            List.of(
                new PublishedWindows.Chunk(0, 1, chunkIds[0]),
                new PublishedWindows.Chunk(1, 4, chunkIds[2])),
            List.of(new PublishedWindows.Chunk(0, 2, chunkIds[1])));
  }

  /** The results in such a log are numbered by one key group for each partition. */
  @Test
  void entriesOfVersion8DoNotChangeTheKeyGroups() {
    sequencer.entryVersion = 8;
    growToThreeNodes();

    assertThat(sequencer.state.getKeyGroups()).isEqualTo(new KeyGroups(2, 2));
  }

  private void growToThreeNodes() {
    Address address = new Address("localhost", 1);
    for (int nodeId = 1; nodeId < 3; nodeId++) {
      sequencer.applyAsLeader(
          new Command.Register(nodeId, 1, 0, new NodeAddresses(address, address, address)));
      sequencer.applyAsLeader(new Command.SetRampStep(nodeId + 1, Member.WARM_STEP));
    }
  }

  private void append() {
    sequencer.append(ProducerKey.ANONYMOUS, 10, 0);
  }

  private long commitRows(int group, int rowCount) {
    IntervalId windowId = SequencerFixture.getWindowId(VIEW_ID, START);
    return sequencer.commitChunk(
        new ResultHeader(windowId, group, 0, true, rowCount, 10, 0, 0, 0), 0);
  }
}
